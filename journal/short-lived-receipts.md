# Most writes' results are kept for 15 minutes, and not for a day

The catalog stores each write's result, its [*receipt*](receipts.md), so that a retry is not applied
twice. If a client library made the write's idempotency key, the receipt is kept for only 15
minutes, because such a key contains its time and can be refused afterwards. So the catalog stops
growing under a steady load of overwrites.

**Status:** decided in the first version, and still in force. The waits are now counted by [the
logical clock](logical-clock.md), and [spans of dates](refusing-old-dates.md) have replaced the
horizons. The figures are from etcd.

## The problem

Each overwrite left the receipt of the write that it replaced, and a *garbage note*, which lists
that version's chunks. Collecting those chunks left a *fence*, which stops their upload from
committing again. Receipts and fences were kept for the setting `retention`, which is a day. The
farm overwrites 7,200 times a second, so that would be 1.2 billion keys, and would fill four shards
in 23 minutes.

This entry removes the receipts, and [another removes the fences](collecting-old-versions.md).

## The rule

A key that a library made carries its time, so forgetting its result early can only cause a refusal.
Such receipts are *purged*, or removed, after the setting `retry_window`. Keys that an application
chose have no time, so their receipts are still kept for a day.

Each range of keys had a *horizon* for each kind of receipt: the time up to which they had been
purged, and before which keys were refused. With two horizons, purging the first kind neither ends a
slow upload nor drops a receipt of the second.

The work was in the slow writes, whose keys grow older than 15 minutes while they run. Such a write
needs a record which proves that its key has no result yet. A long upload's *checkpoint*, the record
of what it has saved so far, already did. Four cases had no such record, so for most of them the
gateway now writes one, called a *reservation*.

| Case | Remedy |
|---|---|
| A stream that sends less than a block for minutes | After a minute the gateway reserves the key |
| A checkpoint that expires, or is thrown away to start over | It leaves a reservation |
| A put in parallel parts, whose key is not used until the completion | Beginning it reserves the key |
| A slow retry of a write that has committed, whose receipt is purged while it runs | The attempt remembers a result that it has once seen |

A reservation is stored under the key that the receipt will have. So no commit has another check to
make, and the commit that writes the receipt cannot forget to remove it.

**Why 15 minutes.** We began with 10. But the fault suite skews clocks by just that, and a gateway
whose clock was so far behind would make keys that are already refused. S3 allows the same 15
minutes. For the same reason a receipt stayed until its range had one that was a whole window newer,
so that a keeper's fast clock expired nothing by itself.

| Not built | Why |
|---|---|
| One key for a receipt and its version's garbage note | One is found by idempotency key and the other by version, and the note lives an eighth as long |
| Smaller values | A key cost an etcd member 600 bytes of memory, whatever the size of its value |
| Receipts in order of time, so that a purge reads only what is due | They must move between shards with their names. As it is, purges read each about five times, on the leader alone |
| A short horizon for uploads too | Every upload would need a checkpoint to survive, and once replaced versions needed no fence there was nothing to gain |

## Does the catalog level off?

We ran 7,200 puts a second of 100 bytes, which is the farm's rate, on 400,000 names with the farm's
popularity. There were four shards on 16 quiet cores. The times were shortened: replaced versions
were kept for 8 s (`grace`), and `retry_window` was 20 s.

| Second of the run | 8 | 23 | 38 | 54 | 69 |
|---|---|---|---|---|---|
| Keys, in thousands | 94 | 221 | 256 | 278 | 279 |
| Versions collected a second | 0 | 5,424 | 6,351 | 6,194 | 6,243 |
| Receipts purged a second | 0 | 386 | 5,212 | 5,277 | 5,603 |

The rest of the puts were to new names. The keeper took a quarter of a core. Collecting and purging
were not free: the members took 6.7 cores against 5.8 without them, and the puts' p99 was 130 ms
against 31. With these short times, the record that every commit checks changed fifteen times as
often as by default, and the most popular name has 700 puts a second.

With the default times, at 1,000 puts a second on 20,000 names and one shard, for 32 minutes:

| Minute | 5 | 10 | 15 | 20 | 24 | 27 | 31 | 32 |
|---|---|---|---|---|---|---|---|---|
| Keys, in millions | 0.46 | 0.73 | 1.16 | 1.28 | 1.51 | 1.18 | 1.41 | 1.18 |

It stopped growing, where the old design would have held about 3.8 million, but that is only three
whole purges. The machine's load average was 70 to 230, and the load twice stalled for minutes and
then caught up; over 6,000 of its 2 million puts timed out, we presume in those stalls. **The farm's
rate has not been run with the default times.**

## Can the tests fail?

We removed eight safeguards at once. Each broke the test that is meant for it, but for one, which
keeps a commit from leaving its reservation behind. That fault shows only with a record that is
replaced after the horizon has passed it, and it now has a test of its own.

**Topic:** The catalog. A day of them would have been 1.2 billion keys.
