# A feed that loses nothing, and gets that wait

Each range of the catalog keeps its own numbered log of a bucket's changes, written in the commit of each object. A cursor is one number for each range, and a
split gives both halves the whole log, so no cursor ever has to be translated. Watchers and waiting gets share one mechanism: the shard says that a key may have changed,
and the gateway reads it again. [The design](../docs/design/feeds.md) describes the result.

## The problem

Nothing told a worker that a master had arrived, so it had to list or poll. Other stores send events after the commit, from memory or from a queue beside the
metadata, and an event is lost when a server dies in between. We wanted every change, each name's in order, with no cost for a reader that has stopped
or for a bucket that has no feed.

The commit is the easy part, since a rule can write any keys of its range atomically. The hard part is that a bucket is spread over all ranges, and that ranges split.

## Where the log lives

These were weighed on paper. Only the last was built.

| | Why not |
|---|---|
| One log for each bucket, on one shard | A write would need two shards, and so a two-phase commit or an outbox with a process to drain it. One shard would also bound the bucket's rate. |
| Raft's own log | It is trimmed within seconds, holds every tenant's effects, and does not move with a range. |
| One log for each partition, with a cursor of fixed size | A range can be split inside a partition, among one bucket's names. That would have to be forbidden, which caps a bucket with a feed at 16 shards. |
| Entries kept beside their names | They would move with no further code, but a reader could find the new ones only by scanning every name. |
| One log for each range, which a split ends, with two new ones after it | This is how Kinesis and DynamoDB's streams do it. A reader must finish a parent before its children, so ranges need a recorded ancestry, and a shard that leaves must hand over ended logs too. |
| **One log for each range, which a split copies to both halves** | A split copies twice the entries that it needs, and until they are trimmed, readers of each half pass over the other's. |

The last was chosen because it needed no code in the mover. A range's record of each bucket was already copied to both halves, with later changes to it, so the log was put
beside that record. A cursor from before a split is good for both halves as it is. That rests on ranges never merging; a merge would need the ancestry after all.

A cursor names a range by four bytes of a digest of its start. The start itself can be a kilobyte long, and can be another tenant's name.

## How a write knows that its bucket has a feed

The first idea was a bit in the bucket's id, which every key already holds. But a bucket that is made again must get its old id, or its receipts are lost, and it may
be made again with or without a feed. The second was to believe the gateway, which has the bucket's record in its cache. That cache is allowed to be stale, and a stale "no feed" would
lose changes silently.

What works is both. Every write already read one key to see whether a delete had closed its bucket. That key now stays when the bucket is reopened, and says whether there is a feed. Where there is no such
key, the bucket has never been deleted, so the gateway's cache cannot be stale. The log's two ends live in the same record, so a write with a feed reads nothing more either.

## Waiting

| | Why not |
|---|---|
| The gateway polls | 10,000 gets at ten polls a second are more reads than the whole farm makes, and each still waits 50 ms on average. |
| A read that is parked at the shard | Each would take a stream of the gateway's one connection to the shard, which has 128. |
| The shard sends every changed key to every gateway | Its cost is the write rate times the number of gateways, whether or not anyone waits. |
| The shard pushes the new value | It saves one read. But a deposed leader can push too, so the value would need the witnesses that a read has, and the range's guard. |
| **The shard reports a key's hash, and the gateway reads** | It costs two more reads for each request that waits. |

No answer rests on a report, so the only bug that this can have is a waiter that sleeps on. The usual race, a write between the read and the subscription, is closed by having the member report
each key once as soon as it is subscribed to. A waiter then has one rule: read after every report.

A watch is a long poll, and not an endless stream. A stream would save a round trip for each page, but a stalled one holds a slot and its gateway's memory, and needs its own
way to resume. With pages, a reader that has stopped has nothing in the cluster at all.

The guard of a range changes when the range moves, so it was the obvious key for waiters to watch as well. But every page of a purge rewrites it, which would have woken all of
them every few seconds. A shard now writes one key of its own when it gives a range away.

## After a restore

A backup is no snapshot, and a restore gives every object a new version. The old entries would name versions that no longer exist, and objects that were lost. So a backup holds only the fact that a
bucket has a feed, and a restore begins the feed with a put of each object that it brings back. A reader from the start then agrees with the catalog. Numbers begin again at the restore's
time in microseconds, which puts every earlier cursor below the log's start.

## Figures

`python3 -m bench.compare drill waiting`, on two gateways, two shards of three and seven storage nodes. The machine has 32 cores and was shared, with a load average of 27 to 30.

| CPU, in thousandths of a core | Gateways | Catalog members | Client |
|---|---|---|---|
| 80 connections, with no stream | 11 | 56 | 9 |
| One waiting get on each | 34 | 60 | 35 |
| 10,000 waiting gets on them | 38 | 59 | 47 |

We expected the last row to equal the first. A profile showed that the difference is the pings that a connection sends while it has any stream open, so the middle row was added.

| With those 10,000 still waiting | p50 | p99 |
|---|---|---|
| A get of 4 KiB | 0.90 ms | 4.9 ms |
| From a put's answer until a waiting get has its 4 KiB | 0.56 ms | 4.1 ms |
| From a put's answer until a watcher has its change | 0.40 ms | 3.6 ms |

A client cannot see the commit, which comes before the put's answer by less than a head's round trip (0.62 ms). With that added, the p99s are 0.97 and 0.87 of a get's. The aim was 2.
An earlier run gave 0.96 and 0.91. On so busy a machine every p99 is mostly a wait for a core; by the medians, the same ratios are 1.3 and 1.1.

A waiting get takes 4.6 KB of its gateway, and a parked watch 3.7 KB. Each further subscription takes 140 bytes of the shard's leader.

**A feed adds about 15 us of the catalog's CPU to a put.** One run of `drill feed`, at a load average of 17 and with a plain sync's p99 at 2.0 ms:

| | No feed | A feed | A feed with one reader |
|---|---|---|---|
| Puts a second | 20,543 | 20,119 | 19,472 |
| Put p99 | 10.6 ms | 10.9 ms | 10.5 ms |
| CPU for each put: the catalog's; all servers' | 149; 464 us | 164; 481 us | 202; 560 us |

In three earlier runs, the load average passed the number of cores (34, 46 and 51 at its peak). Rates and latencies
then differed more between runs than between buckets. Only the catalog's CPU for each put, summed over its members, was consistent:

| Load average | No feed | A feed | A feed with one reader |
|---|---|---|---|
| 34 | 162 us | 175 us | 203 us |
| 46 | 134 us | 150 us | 169 us |
| 51 | 136 us | 151 us | 175 us |

That suggests about 15 us, or 3% of what a 4 KiB put costs the whole cluster, and no further sync or round trip. A bucket with no feed has no further key read or written. But every member now takes a
CRC of each key that it applies, and that has not been measured apart.

## Limits

- A watch reads every range, so one shard that is down stops the whole feed, as it stops a list. A cursor grows by 7 to 16 characters for each range, and has room for 380 ranges at least.
- Every change to a bucket wakes all its watchers, whatever their prefixes. Their tenant pays for those reads in the gateway's fair queues.
- A move copies a feed row by row, and not as files. The time that this takes for a long feed has not been measured.
- A cursor's numbers show how many changes the whole bucket has had, even to a token for one prefix.
- A feed cannot be added to a bucket that exists. Every range would have to be told before the first cursor is given out.
