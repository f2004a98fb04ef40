# A catalog that stops growing

The result of a write is kept for only 15 minutes if a client library made its idempotency key, because such a key contains its time and can be refused afterwards. A
replaced version is collected with no fence. So the catalog stops growing under a steady load of overwrites.

**Partly replaced:** the way of counting waits by [the logical clock](logical-clock.md), and the batches that adapt their size by
[larger ones, several at once](collection-keeps-up.md). The figures are from etcd.

## The problem

Each overwrite left a *receipt*, which is the stored result of the write that it replaced, and a *garbage note*, which lists that version's chunks. Collecting those
left a *fence*, which stops their upload from committing again. Receipts and fences were kept for the whole retention of a day. The farm overwrites 7,200 times a
second, so that would be 1.2 billion keys, and would fill four shards in 23 minutes. Collection took a commit and two reads for each note. And a new leader counted
the grace time again from nothing.

## Receipts: minutes for a library's keys

A key that a library made carries its time, so forgetting its result early can only cause a refusal. Such receipts are now *brief*, and go after `retry_window`. An
application's keys keep the day. Each range has a *guard*, a record that every commit checks. It has a *horizon* for each kind of receipt: the time up to which they
have been purged. That way purging the first kind neither ends a slow upload nor drops a receipt of the second.

The work was in the slow writes, whose keys grow old while they run. A checkpoint already proved that a key had no result. Four cases had none:

| Case | Cure |
|---|---|
| A stream that sends less than a block for minutes | After a minute the gateway *reserves* the key |
| A checkpoint that expires, or is thrown away to start over | That leaves a reservation |
| A put in parallel parts, whose key waits for the completion | Beginning it reserves the key |
| A slow replay, whose receipt goes while it runs | The attempt remembers a result that it has once seen |

A reservation sits under the receipt's own key. So no commit has another check to make, and the commit that gives the key its result cannot forget to remove it.

**Why 15 minutes.** We began with 10. But the fault suite skews clocks by just that, and a gateway so slow would make keys that are already refused. S3 allows
the same 15. For the same reason a receipt stays until its range has one that is a whole window newer, so a keeper's fast clock expires nothing by itself.

| Not built | Why |
|---|---|
| One key for a receipt and its version's note | One is found by key and the other by version, and the note lives an eighth as long |
| Smaller values | A key costs a member 600 bytes of memory, of which its value is none |
| Receipts in order of time, so that a purge reads only what is due | They must move with their names. A pass now reads each about five times, on the leader alone |
| A short horizon for uploads too | Every upload would need a checkpoint to survive, and once versions needed no fence there was nothing to gain |

## Collection

**A replaced version needs no fence.** A fence stops an upload from naming its chunks again. The one that committed a version is stopped by its receipt, and when
that is purged, by the horizon. So the *proof* that a version's chunks may go is now a removal of 64 notes or more in one commit, and one read of their names'
records, in case a restore has brought one back. Ranges are worked on side by side, and deletions go in rounds of 100 chunks a group.

Repair used the fence to recognise a lone copy as garbage. It now asks about any lone copy whose upload is older than `grace` and has no checkpoint, and makes
the usual proof. If a wrong clock makes that a live upload, the cost is a retry.

A backlog of about 300,000 versions, on four shards and 16 quiet cores, with the disks in memory; one run each:

| | Versions a second | Members' CPU for each | Keeper's | Keys left for each |
|---|---|---|---|---|
| Before (3335ab0) | 24,000 | 125 us, and a fence to purge later | 39 us | 2, for a day |
| Now | 54,000 to 92,000 | 80 us | 12 us | 1, for 15 to 19 minutes |

So the 4,300 that we had recorded said more about that day's machine than about the code. That is also what we got wrong twice more, in long runs on cores whose
load average was 100 to 260:

- **Fixed batches fell behind.** With 64 notes to a commit the collector managed 300 to 3,500 a second against 2,000 to 4,500 of writes. Clients have many writes
  in flight when a shard is slow, and it has one. A batch now grows with the time that the last one took (`pace.rs`), up to 1,024.
- **Then it stopped for five minutes,** with the keeper at 750 MiB. A commit whose answer is lost leaves a note, whose proof read all of the name's waiting versions,
  tens of thousands for the hottest, and the stall made more of them. That is our reading of the code and of those two figures; we did not catch it in a profile. Such a
  note now says which one version to look at. Other proofs still read them all, but once for a name, and keep only those that matter.

## Grace without a leader's memory

| Option | |
|---|---|
| Trust the note's wall-clock time after a failover | A wrong clock would shorten grace, which we had just stopped it from doing |
| Stamp notes when a keeper first sees them | A write for each note, as dear as collecting it |
| **A count in the range's guard** | The commit that makes a note already checks the guard, so the stamp is exact and free |

The count was called a *tick*. Any keeper, leading or not, adds one to a count that it has seen unchanged for an eighth of `grace`. The keeper's table of waiting
versions is gone, and with it the limit of 500,000 beyond which it trusted clocks. The price is one rejected commit for each gateway and range every 15 s, while
there is garbage. If *every* keeper dies within 15 s of starting, nothing is collected. The counts for abandoned uploads [followed later](creep.md).

## Does it level off?

At the farm's rate with its times shortened (`grace` 8 s, `retry_window` 20 s), on the same quiet cores: 7,200 puts a second of 100 bytes, on 400,000 names with the farm's skew.

| Second | 8 | 23 | 38 | 54 | 69 |
|---|---|---|---|---|---|
| Keys, in thousands | 94 | 221 | 256 | 278 | 279 |
| Collected a second | 0 | 5,424 | 6,351 | 6,194 | 6,243 |
| Purged a second | 0 | 386 | 5,212 | 5,277 | 5,603 |

The rest of the puts were to new names. The keeper took a quarter of a core. Upkeep is not free: the members took 6.7 cores against 5.8 without it, and the puts' p99
was 130 ms against 31. With these times the guard changes fifteen times as often as by default, and the hottest name has 700 puts a second.

With the default times, at 1,000 puts a second on 20,000 names and one shard, for 32 minutes:

| Minute | 5 | 10 | 15 | 20 | 24 | 27 | 31 | 32 |
|---|---|---|---|---|---|---|---|---|
| Keys, in millions | 0.46 | 0.73 | 1.16 | 1.28 | 1.51 | 1.18 | 1.41 | 1.18 |

It stopped growing, where the old design would have held about 3.8 million, but that is only three whole purges. The machine's load average was 70 to 230, and the load twice stalled for
minutes and then caught up; over 6,000 of its 2 million puts timed out, we presume in those stalls. **The farm's rate has not been run with the default times.**

## Can the tests fail?

We removed eight safeguards at once, and each broke the test that is meant for it but one: leaving a reservation behind at the commit. It needs a record that is replaced after the
horizon has passed it, and now has a test of its own.
