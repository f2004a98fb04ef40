# A waiting request is told only that a key may have changed

A get can wait for its object to exist, and a *watch* can wait for the next change in [a bucket's
feed](feed.md). Both use one mechanism: the gateway subscribes to a key, the shard reports that it
may have changed, and the gateway reads it again in the usual way. No answer rests on a report, so a
wrong one cannot give a wrong answer.

**Status:** decided in the second version, and still in force. [The design](../docs/design/feeds.md)
describes the result.

## The options

| Option | Drawback |
|---|---|
| The gateway polls | 10,000 gets at ten polls a second are more reads than the whole farm makes, and each still waits 50 ms on average. |
| A read that waits at the shard | Each would take a stream of the gateway's one connection to the shard, which has 128. |
| The shard sends every changed key to every gateway | Its cost is the write rate times the number of gateways, whether or not anyone waits. |
| The shard pushes the new value | It saves one read. But a deposed leader can push too, so the value would need the same confirmation by other members that [a read](catalog-reads.md) has, and the same check of who owns the range. |
| **The shard reports a key's hash, and the gateway reads** | It costs two more reads for each request that waits. |

The only bug that this can have is a request that goes on sleeping. The usual cause is a write that
falls between the read and the subscription. To prevent that, the shard reports each key once as
soon as it is subscribed to, and a request reads after every report.

A watch is a long poll, and not an endless stream. A stream would save a round trip for each page,
but a stalled one holds a slot and its gateway's memory, and needs its own way to resume. With
pages, a reader that has stopped has nothing in the cluster at all.

A waiting request must also wake when its range of keys moves to another shard. The range's *guard*,
a record that every commit checks, changes then, so it was the obvious key to subscribe to as well.
But the removal of old records rewrites the guard too, which would have woken every waiting request
every few seconds. A shard now writes one key of its own when it gives a range away.

## Figures

`python3 -m bench.compare drill waiting`, on two gateways, two shards of three and seven storage
nodes. The machine has 32 cores and was shared, with a load average of 27 to 30.

| CPU, in thousandths of a core | Gateways | Catalog members | Client |
|---|---|---|---|
| 80 connections, with no stream | 11 | 56 | 9 |
| One waiting get on each | 34 | 60 | 35 |
| 10,000 waiting gets on them | 38 | 59 | 47 |

We expected the last row to equal the first. A profile showed that the difference is the pings that
a connection sends while it has any stream open, so the middle row was added.

| With those 10,000 still waiting | p50 | p99 |
|---|---|---|
| A get of 4 KiB | 0.90 ms | 4.9 ms |
| From a put's answer until a waiting get has its 4 KiB | 0.56 ms | 4.1 ms |
| From a put's answer until a watcher has its change | 0.40 ms | 3.6 ms |

The aim was that a waiting request ends within 2 times a get's p99 of the commit. A client cannot
see the commit, which comes before the put's answer by less than the round trip of a request for
metadata (0.62 ms). With that added, the two p99s are 0.97 and 0.87 times a get's. An earlier run
gave 0.96 and 0.91. On so busy a machine every p99 is mostly a wait for a core; by the medians, the
same ratios are 1.3 and 1.1.

A waiting get takes 4.6 KB of its gateway, and a waiting watch 3.7 KB. Each further subscription
takes 140 bytes of the shard's leader.

**Topic:** Operations on objects and buckets. Polling costs too much, and a pushed value could be stale.
