# Each commit counts its bucket's usage, and indexes by time what a rule covers

One rule follows every command, and compares each changed record with the old one. It keeps a tally for
each bucket in each range, and an index by time for each prefix that has an expiry rule.
[The design](../docs/design/expiry.md) has the details.

**Status:** in force. It replaces [adding usage up in the audit](bucket-usage.md).

## The problem

Expiry listed a rule's whole prefix, and rested a second for each 2,000 objects that it spared: 53 days
at ten billion. It did about 10,000 a second, and each delete left a receipt for a day. A bucket's size was
as old as the last audit, which is no use for a quota.

## The options

These were reasoned, and not built.

| | Why not |
|---|---|
| Count again after a split | Needless. Only the sum of the tallies matters, so the new half starts at zero. |
| Mark each old record as counted | It rewrites the whole catalog. A window with a drift writes only the guard. |
| One index for a bucket | A rule for `tmp/` would index every master too. |
| An entry for each rule that fits | Nested rules would multiply a put's writes. |
| A new error code for quotas | Older clients would show a number. `StorageFull` with a flag reads well in them. |

## Figures

From `bench/fill/expiry.py`, once each. The whole cluster had six cores of a busy machine, with its folders
in memory, three members to a shard, and a `grace` of 2 s. They were taken before a bucket's rules got
separate turns, which changes nothing for a bucket with one rule.

| `churn` | Objects | Expired | Freed | A second | Catalog CPU each |
|---|---|---|---|---|---|
| One shard, writing tombstones and old receipts | 1,000,000 | 45.6 s | 48.4 s | 20,700 | 179 µs |
| One shard, without them | 1,000,000 | 42.5 s | 45.4 s | 22,000 | 135 µs |
| Four shards | 600,000 | 11.3 s | 14.6 s | 41,000 | 69 µs |

The keeper spent 7 to 9 µs on each object, so one keeper should do for 100,000 a second, and the work is not
shared. We guessed that halving the writes would nearly double the rate. It saved a quarter of the CPU, and
little time. With the tombstones, 60% of the members' CPU had gone to compaction.

`beside`, with a million due among 101 million on four shards and the audit slowed, expired 927,000 in
54 s, or 17,000 a second. It was stopped there, since its folders had reached the 23 GB that were to be had:
the members begin by sharing their table files, and compaction gives each its own. A run on one shard met the same limit. With room to end, and the audit at its usual pace,
the four shards took **67.5 s**, against a target of 60. All twelve members shared five cores, and used 302 s of CPU.

Not measured: the census, the fill of a new index, clients' p99 during a burst of expiry, and what the tally
costs a small put. That is two more reads of shared keys and one more write. Our one comparison overloaded
the cluster, and showed nothing.

**Topic:** The catalog. Expiry would have rested for 53 days.
