# Each tenant has a share of the root shard

The root's rules count the bytes of each tenant's rows. To a tenant that has 512 MiB, or a sixteenth of the members' `quota`, the root behaves as if it were full.

**Status:** in use from level 8.

## The problem

Each kind of row had a limit of its own, and their product had none: 512 places of 8 KB in each of 100,000 buckets come to 400 GB.
[A tenant with a quota of 0 filled the root](bugs/one-tenant-fills-the-root.md), which stopped every tenant's writes.

## The options

Only the last was built.

| | Against |
|---|---|
| Count the rows towards the tenant's quota | A tenant with no quota, or a large one, still fills the root. 50 TB of objects cost the catalog far less than 50 GB of settings. |
| The keeper scans the root, and lists tenants in the map | It lags by a whole scan, and stands still with no keeper. |
| Ask RocksDB for the size of a tenant's keys | Deleted rows count until a compaction, so removing settings would make no room. |
| A share of the disk's free room | A full disk would shrink every share to nothing, and stop tenants from deleting buckets. |
| **A counter that is kept from each command's effects** | Rows from before it began are not counted. |

A full root already knew what to refuse and what to take, such as deletes and a few revocations of URLs. So a share only gives a command another reason to have no room.
Those exceptions are for each bucket, and would add up to 500 times the share, so nothing may take a tenant past twice that.

There is no census. A tenant can have its share beside what it had at the upgrade, or at the last recovery. That is still a bound, and only an operator can renew it.

## What it costs

A change of a bucket, a setting or a place reads the old row and a counter, and writes the counter if the size has changed. A write of an object does nothing more.

**Topic:** The catalog. Limits on each kind of row multiplied to no limit at all.
