# A revocation is never refused for want of room

A bucket's revoked URLs are a log of rows in the root shard, which each front follows. Revoked tokens stay in the cluster map, and count towards no limit.

**Status:** in force.

## The problem

Revoked URLs shared the 64 KiB of a bucket's settings, so the 3,855th was refused. Revoked tokens shared 256 KiB with quotas and rules, so after 4,681 quotas
neither a quota nor a revocation was taken.

## The options for URLs

| | A request costs | |
|---|---|---|
| A larger record | Nothing | Every front reads all of it twice a second, and it only moves the limit. |
| A row for each URL, which the front looks up | A round trip for each URL, twice a second | Most URLs are used by one viewer, so most requests would pay. |
| **A numbered log** | Nothing | Chosen. The read of the settings names the last row that the front has, and brings the later ones. |

One command appends a row, so revocations no longer race for the settings' revision. The first also moves those that the settings had, in the same commit. Until then reads
give those too, so the upgrade has no step that could be cut short. A restore numbers the rows anew, and a cursor names its restore.

Each revocation removes the expired among the oldest 64. A front starts its copy afresh when that has doubled, since its own clock must not decide what to forget.

A client that sends no cursor gets every row. Giving it one page would have let a front of an earlier release honour a revoked URL.

A root whose disk is full takes 1,024 more from each bucket. With no bound, a tenant could use up the reserve that lets others delete.

## Tokens, quotas and rules

They now have three separate rooms: 128 KiB for tenants' rules, 2 MiB for the operator's, and no limit for revocations, which only an operator can make.

They are still in the map, which every node decodes at each change: 10,000 quotas add about 560 KB. Rows for them belong with a map in pages, and were not built.
