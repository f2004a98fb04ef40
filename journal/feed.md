# A bucket's feed is one log in each range of the catalog

A bucket can keep a *feed*, which lists every change to it. Each range of the catalog's keys keeps
its own numbered log of those changes, written in the commit of each object, so none is ever lost. A
reader's *cursor* is one number for each range, and a split gives both halves the whole log, so no
cursor ever has to be translated.

**Status:** decided in the second version, and still in force. [The design](../docs/design/feeds.md)
describes the result, and [another entry](waiting-for-a-write.md) says how a reader waits for the
next change.

## The problem

Nothing told a worker that a new video had arrived, so it had to list or poll. Other stores send
events after the commit, from memory or from a queue beside the metadata, and an event is lost when
a server dies in between. We wanted every change, each name's in order, with no cost for a reader
that has stopped or for a bucket that has no feed.

The commit is the easy part, since a rule can write any keys of its range atomically. The hard part
is that a bucket is spread over all ranges, and that ranges split.

## Where the log lives

These were weighed on paper. Only the last was built.

| Option | Drawback |
|---|---|
| One log for each bucket, on one shard | A write would need two shards, and so a two-phase commit or an outbox with a process to drain it. One shard would also bound the bucket's rate. |
| Raft's own log | It is trimmed within seconds, holds every tenant's changes, and does not move with a range. |
| One log for each of the partitions that names are hashed into, with a cursor of fixed size | A range can be split inside a partition, among one bucket's names. That would have to be forbidden, which caps a bucket with a feed at 16 shards. |
| Entries kept beside their names | They would move with no further code, but a reader could find the new ones only by scanning every name. |
| One log for each range, which a split ends, with two new ones after it | This is how Kinesis and DynamoDB's streams do it. A reader must finish a parent before its children, so ranges need a recorded ancestry, and a shard that leaves must hand over ended logs too. |
| **One log for each range, which a split copies to both halves** | A split copies twice the entries that it needs, and until they are trimmed, readers of each half pass over the other's. |

The last was chosen because it needed no change to the code that moves ranges. A range's record of
each bucket was already copied to both halves, with later changes to it, so the log was put beside
that record. A cursor from before a split is good for both halves as it is. That rests on ranges
never merging; a merge would need the ancestry after all.

A cursor names a range by four bytes of a digest of its start. The start itself can be a kilobyte
long, and can be another tenant's name.

## How a write knows that its bucket has a feed

The first idea was a bit in the bucket's id, which every key already holds. But a bucket that is
made again must get its old id, or [the stored results of its writes](bucket-ids.md) are lost, and
it may be made again with or without a feed. The second was to believe the gateway, which has the
bucket's record in its cache. That cache is allowed to be stale, and a stale "no feed" would lose
changes silently.

What works is to ask the shard where the cache could be stale, and to believe the cache otherwise.
Every write already read one key to see whether a delete had closed its bucket. That key now stays
when the bucket is reopened, and says whether there is a feed. Where there is no such key, the
bucket has never been deleted, so the gateway's cache cannot be stale. The numbers of the log's
first and last entries are in the same record, so a write with a feed reads nothing more either.

## After a restore

A backup is no snapshot, and a restore gives every object a new version. The old entries would name
versions that no longer exist, and objects that were lost. So a backup holds only the fact that a
bucket has a feed, and a restore begins the feed with a put of each object that it brings back. A
reader from the start then agrees with the catalog. Numbers begin again at the restore's time in
microseconds, which puts every earlier cursor below the log's start.

## Figures

**A feed adds about 15 us of the catalog's CPU to a put.** This is one run of
`python3 -m bench.compare drill feed`, on 32 cores at a load average of 17, with a plain sync's p99
at 2.0 ms:

| Figure | No feed | A feed | A feed with one reader |
|---|---|---|---|
| Puts a second | 20,543 | 20,119 | 19,472 |
| Put p99 | 10.6 ms | 10.9 ms | 10.5 ms |
| CPU for each put: the catalog's; all servers' | 149; 464 us | 164; 481 us | 202; 560 us |

In three earlier runs, the load average passed the number of cores (34, 46 and 51 at its peak).
Rates and latencies then differed more between runs than between buckets. Only the catalog's CPU for
each put, summed over its members, was consistent:

| Load average | No feed | A feed | A feed with one reader |
|---|---|---|---|
| 34 | 162 us | 175 us | 203 us |
| 46 | 134 us | 150 us | 169 us |
| 51 | 136 us | 151 us | 175 us |

That suggests about 15 us, or 3% of what a 4 KiB put costs the whole cluster, and no further sync or
round trip. A bucket with no feed has no further key read or written. But every member now takes a
CRC of each key that it applies, and that has not been measured apart.

## Limits

- A watch reads every range, so one shard that is down stops the whole feed, as it stops a list. A
  cursor grows by 7 to 16 characters for each range, and has room for 380 ranges at least.
- Every change to a bucket woke all its watchers, whatever their prefixes, until they came to
  [share one reader](feed-tails.md).
- A move copies a feed row by row, and not as files. The time that this takes for a long feed has
  not been measured.
- A cursor's numbers show how many changes the whole bucket has had, even to a token for one prefix.
- A feed cannot be added to a bucket that exists. Every range would have to be told before the first
  cursor is given out.

**Topic:** Operations on objects and buckets. A write commits its entry on its own shard, and a split copies the log whole.
