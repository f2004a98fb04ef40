# The keeper evens out the shards by what it measures

Every five minutes the keeper asks the shards for the bytes and the requests in each lane of each partition. If one has over 1.3 times the mean of either, the end of one of its ranges moves.

**Status:** in use. It uses [the moves](moves-by-files.md) unchanged.

## The problem

Only an empty shard was ever given anything: half of the largest range, by the count of partitions. Grown to 31 shards, a cluster had some with 1.94 times the mean. Buckets with stems
are uneven besides, and nothing followed a folder that had become large or busy.

## What to measure

| | Chosen | Rejected |
|---|---|---|
| Size | RocksDB's estimate for a span of keys, which reads no data. It leaves out what is still in memory, so shards under 256 MiB are left alone. | The ranges' tallies mean nothing after a split. The sampling that finds a median follows one branch in many, and with buckets of unequal sizes its error would itself cause moves. |
| Load | One counter for each lane in the shard's leader: an atomic addition for each request. | A sample of names would allow cuts between names, which is futile: with names that count upwards, all new ones are beyond the cut. |

## Which move

Only the end of a range can move, and ranges never merge. Each candidate is tried against each shard, with a small preference for cuts that keep stems whole.

The first rule was to lower the greater of a shard's size and load, each over its mean. It stuck at twice the mean with one busy stem. That shard first has to shed the idle end of its range, which
does not lower its load. The rule now is to lower the sum of the squares of the excesses.

These are from a model of the planner, on 256 lanes that begin on four shards. Each cell is the worst shard over the mean, and the ranges that it took.

| Layout | 24 shards | 31 | 32 | 64 |
|---|---|---|---|---|
| Even | 1.12, 32 | 1.21, 34 | 1.00, 32 | 1.00, 64 |
| All in lane 0, as old buckets are | 1.12, 32 | 1.21, 34 | 1.00, 32 | 1.00, 64 |
| One lane has two thirds | 1.12, 24 | 1.08, 42 | 1.12, 42 | 1.12, 84 |
| Size and load vary apart | 1.26, 32 | 1.22, 34 | 1.26, 32 | 1.35, 84 |

## What it does not do

- A new shard still first gets half of a range by count, so some records move twice.
- Lists are not counted as load, and one lane's load cannot be divided.
- From 256 ranges on, only whole ones move, since a feed's cursor has a place for each.

**Topic:** The catalog. Only an empty shard was ever given anything.
