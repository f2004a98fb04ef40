# The etcd member stopped a scan at its limit

Our catalog member answered scans itself, after the same check of its leadership that etcd makes,
and stopped at the number of rows that was asked for. Stock etcd walks to the end of the range.

**Status:** decided in the first version. **Replaced** by [our own Raft shard](../catalog-on-raft.md).

## A wrong guess

We assumed that a read with a limit costs only what it returns. But etcd walks its index to the end
of the range, to report a count that we never used. `26a08d1` changed that. Each cell gives the p50
of listing a page of 10 names, and then etcd's CPU for it.

| Objects | Stock etcd | Stopping at the limit |
|---|---|---|
| 20,000 | not measured | 1.1 ms; 2.5 ms |
| about 100,000 | 30 ms; 53 ms | not measured |
| 1,000,000 | 149 ms; 319 ms | 1.1 ms; 2.6 ms |

A page of 1,000 from a million objects took 5 ms.

Names are hashed into *partitions*, and a list merges a scan of each. Each partition was asked for
its share of the page and two standard deviations more, so one round was usually enough. A partition
whose rows had been skipped by a delimiter was asked for less the next time.
