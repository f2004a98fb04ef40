# Creep: three leaks that only a long run shows

A long run under faults now fails if memory, disk use or the number of old catalog records keeps rising, which we call *creep*. That came of three leaks. The waits
before an upload counts as abandoned began again with each new keeper, the purge passed over some receipts, and fences were kept for a day.

**Partly replaced:** the waits are still counted in the catalog, but by [the logical clock](logical-clock.md). That has replaced the *ticks* here, which were a count
in each range that keepers advanced, and the *horizons*, which were the times before which a range refused keys and uploads.

## The problem

Two soaks of 36 minutes on `73de7e9` gave no wrong answer, but a storage node's disk use rose by 40% in one, and a catalog member's memory by about 1 MiB a minute.
We had a cause for the first, and a guess for the second: the *fences*, which are records that stop abandoned uploads from committing. The guess was about a third
right.

## Nothing was abandoned, because no keeper lasted

The leader timed, in its own memory, how long a checkpoint had not changed, a multipart upload had been idle, or a chunk had had no name. The fault suite strikes a
keeper twice a minute, and the wait is five. [Grace had had the same flaw](catalog-size.md#grace-without-a-leaders-memory), and we had left these three alone because
starting again "only delays things".

| Option | |
|---|---|
| Trust the times in the records | A slow clock would end live uploads |
| Let standbys watch too | It does not survive a restart of both |
| Store the leader's table in the catalog | Two more writes for each live checkpoint that a pass sees, and a farm has many |
| **Copy the range's tick into the record** | The commit already checks the range's guard record, which holds the tick, so it is free. It is what grace does |

Only the last was built. Checkpoints and multipart uploads carry the tick of their last sign of life. An orphan has no record to carry one, so the sweep gives it a garbage note, and the
collector takes that up after `abandon_after`, with the same proof as before. A chunk that was merely being committed as the sweep passed costs a note and its removal. No job remembers anything now, and a large
cluster needs one sweep to free an orphan, where it needed two, days apart.

A tick is an eighth of the shortest wait, so a change of settings changes what old ticks mean. An upload is therefore ended only if the wall clocks do not call it recent either. They can delay that, and never hasten it.

Three tests restart both keepers every 4 s, with `abandon_after` at 12 s. On the old code each gave up after two minutes with the bytes still there.

## The catalog: count before guessing

We ran seed 80100 again, with `retry_window` at 2 minutes, and with a member that had been patched to count its keys by kind and age and to give heap profiles. A profile showed only what is expected: the last
10,000 entries of the log, and etcd's index. Compaction kept up, at under 25,000 revisions. But the keys kept rising, and by minute 24 half of them should have been gone:

| Keys in all shards, at minute | 6 | 15 | 18 | 21 | 24 | 30 | 36 |
|---|---|---|---|---|---|---|---|
| Before (`9a209a8`) | 46,175 | 66,354 | 72,572 | 81,460 | 92,241 | | |
| of them, brief receipts over 4 minutes old | | 13,000 | 17,743 | 23,510 | 29,185 | | |
| and fences as old | | 8,158 | 11,945 | 16,786 | 18,446 | | |
| After | 43,480 | 36,673 | 39,800 | 40,775 | 42,510 | 47,754 | 40,457 |
| of them, such receipts | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| and such fences | 169 | 9 | 0 | 0 | 294 | 140 | 254 |

That is 2,900 keys a minute, which at 600 bytes each, over two or three shards, is 0.6 to 0.8 MiB in each member.

**Receipts that no purge took.** Nobody had suspected these. A receipt stays until its range has one that is a window newer, so that a keeper's fast clock expires
nothing. But the purge knew only the newest that it had met *so far*. Each round of the soak has new buckets, which sort after the old ones, so through the first of
the *partitions* that names are hashed into, it never had met a much newer one. Those receipts stayed for a day. Names that count upwards, as a farm's do, would do the
same, and a range of one partition would purge nothing. Our benchmarks drew names at random, and the tests had under a page of rows. A purge that ends with overdue
receipts left now goes through the range again.

**Fences,** but by the thousand, where only 19 checkpoints were left behind. They came in bursts. By our reading, a node that is away, or comes back with an old disk, holds chunks of versions that have been collected. Nothing says any more that their uploads
committed, so each is fenced before it is deleted, and a fence was kept for `retention`.

| Option | |
|---|---|
| Leave it: it levels off after a day | At 1.6 million keys for this light load, with these faults. A node that returns after an hour adds one for each chunk that it should have lost |
| Raise the long horizon sooner | That also ends the results of applications' keys |
| A short horizon, and a pass for each slow upload | Exact, but a new write on the path of uploads, and dead ones would leak their passes |
| **A horizon of their own, raised as fences go** | One more comparison in `is_fenced`. Safety is as before: what a purged fence refused, the guard refuses |

To delete a fence safely, the range must refuse every upload that began before it. That would also refuse healthy slow uploads. So a fence goes only when the range
already refuses idempotency keys of its age, and no older upload has a checkpoint. The only upload that can then be refused is one that has sent less than a block in
a whole `retry_window`. Its client has every byte, and sends it again. The guard has a new format for this.

## The soak did not judge

It wrote tables, and someone had to plot them. It now [fails on creep](../docs/testing/fault-suite.md#creep). Memory alone would not do: with the default window the old leak is 10% of a member's memory over the last quarter of an hour, which
restarts and changes of shards can hide. So the keeper exports how many records have outlived the window, and the soak judges that too.

With the fixes, that seed's storage nodes had 774, 746, 754, 842 and 816 MiB on disk in each six minutes from the sixth, against 823, 844 and 946 before, and a member's memory stayed at 74 to 76 MiB. Then a new seed, 90201, ran for
37 minutes on a release build of `6003a7b` with the usual settings, and passed: 430 faults, every call answered, disk from 799 MiB to 779, and members from 123 MiB to 125. It ended with 43 old records.
The old code has not been run under these limits. Its recorded disk use fails them, in a test, and its leak would come to thousands of old records.

## What still grows

Adding a shard splits a range, and removing it does not join them again: seven new shards took the soak from 2 ranges to 9. A deleted bucket leaves one key in each range for ever, 576 in all by the end. Neither is mended.

## Three fixes that had no test

| Fix | Test | Without the fix |
|---|---|---|
| A seal waits for another of the same chunk (`f81e8d2`) | Two writers seal one chunk on disks whose syncs take a second. The second stands in for repair, whose timing is a race | `the chunk is being sealed already` |
| A handshake yields between turns (`dc8220e`) | A hello in records of one byte, all of it already in the socket, must take ten polls | It fails |
| A delete in doubt stays unknown when its bucket goes | A commit is lost, and the bucket is deleted before the next | It fails if the older of two checks that mark the outcome as unknown is removed. The one that `a3d60ea` added changes nothing for a missing bucket, since the lookup of the bucket already did that: there had been no such bug |
