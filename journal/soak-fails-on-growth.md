# A long run under faults fails if anything keeps growing

A *soak* is a long run under faults. It now fails if memory, disk use or the number of old catalog
records keeps rising, which we call *creep*. Before that, it only wrote tables, and three leaks had
gone unnoticed.

**Status:** decided in the first version, and still in force. The figures are from etcd.

## The problem

Two soaks of 36 minutes on `73de7e9` gave no wrong answer. But a storage node's disk use rose by 40%
in one, and a catalog member's memory by about 1 MiB a minute.

We had a cause for the first: [no keeper lasted long enough to call an upload
abandoned](replaced/waits-survive-restarts.md). For the second we had a guess: the *fences*, which are
records that stop abandoned uploads from committing. The guess was about a third right.

## Counting the catalog's keys

We ran seed 80100 again, with a member that had been patched to count its keys by kind and age, and
to give heap profiles. The setting `retry_window` was 2 minutes; after that time, the stored results
of most writes, called [*receipts*](short-lived-receipts.md), should be purged. A profile showed
only what is expected: the last 10,000 entries of the log, and etcd's index. Compaction kept up, at
under 25,000 revisions. But the keys kept rising, and by minute 24 half of them should have been
gone:

| Keys in all shards, at minute | 6 | 15 | 18 | 21 | 24 | 30 | 36 |
|---|---|---|---|---|---|---|---|
| Before (`9a209a8`) | 46,175 | 66,354 | 72,572 | 81,460 | 92,241 | | |
| of them, short-lived receipts over 4 minutes old | | 13,000 | 17,743 | 23,510 | 29,185 | | |
| and fences as old | | 8,158 | 11,945 | 16,786 | 18,446 | | |
| After | 43,480 | 36,673 | 39,800 | 40,775 | 42,510 | 47,754 | 40,457 |
| of them, such receipts | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| and such fences | 169 | 9 | 0 | 0 | 294 | 140 | 254 |

That is 2,900 keys a minute, which at 600 bytes each, over two or three shards, is 0.6 to 0.8 MiB in
each member.

**The purge passed over some receipts.** Nobody had suspected these. A receipt stayed until its
range had one that was a whole `retry_window` newer, so that a keeper's fast clock could expire
nothing. But the purge knew only the newest receipt that it had met *so far* in its scan. Each round
of the soak has new buckets, which sort after the old ones. So in the first of the *partitions* that
names are hashed into, the purge met the old receipts before any much newer one, and they stayed for
a day.

Names that count upwards, as a farm's do, would do the same, and a range of one partition would
purge nothing. Our benchmarks drew names at random, and the tests had under a page of rows. We had a
purge that ended with overdue receipts go through the range again.

**Fences** were the other leak, and [are now removed sooner](removing-old-fences.md).

## Judging a soak

Someone used to have to plot a soak's tables. It now [fails on
creep](../docs/testing/fault-suite.md#creep). Judging memory alone would not do: with the default
`retry_window`, the old leak is 10% of a member's memory over the last quarter of an hour, which
restarts and changes of shards can hide. So the keeper exports how many records have outlived that
window, and the soak judges that too.

With the fixes, that seed's storage nodes had 774, 746, 754, 842 and 816 MiB on disk in each six
minutes from the sixth, against 823, 844 and 946 before, and a member's memory stayed at 74 to
76 MiB. Then a new seed, 90201, ran for 37 minutes on a release build of `6003a7b` with the usual
settings, and passed: 430 faults, every call answered, a node's disk use from 799 MiB to 779, and a
member's memory from 123 MiB to 125. It ended with 43 old records. The old code has not been run
under these limits. Its recorded disk use fails them, in a test, and its leak would come to
thousands of old records.

The table has the medians of seed 90201, which made 1,056,077 calls, over six minutes at a time.

| From minute | 6 | 12 | 18 | 24 | 30 |
|---|---|---|---|---|---|
| A gateway's memory, MiB | 16 | 16 | 16 | 20 | 16 |
| A storage node's memory, MiB | 51 | 49 | 54 | 50 | 51 |
| A catalog member's memory, MiB | 76 | 100 | 123 | 122 | 123 |
| A storage node's descriptors | 71 | 72 | 73 | 74 | 72 |
| A storage node's disk use, MiB | 794 | 753 | 864 | 776 | 779 |
| A catalog member's disk use, MiB | 54 | 77 | 90 | 114 | 109 |
| A put's p99, ms | 12 | 15 | 14 | 16 | 14 |

A member's disk use came closest to failing: it rose from 89 MiB to 107 between the two periods that
are compared, and 119 would have failed.

![Disk use, memory, descriptors and p99, before and after the fixes](plots/soak.svg)

Each point is a median over two minutes and over the nodes of a role. The other two runs in the plot
are seed 80100, before and after the fixes. The later one had 398 faults, and answered 994,531 of
994,737 calls. Its misses all came in one round, while compilers had its cores.

## What still grows

Adding a shard splits a range, and removing it does not join them again: seven new shards took the
soak from 2 ranges to 9. A deleted bucket leaves one key in each range for ever, 576 in all by the
end. Neither is mended.

## Three fixes that had no test

The same work added tests for three earlier fixes, and ran each with its fix taken out. A *seal* is
the request that makes a chunk durable.

| Fix | Test | Without the fix |
|---|---|---|
| A seal waits for another of the same chunk (`f81e8d2`) | Two writers seal one chunk on disks whose syncs take a second. The second stands in for repair, whose timing is a race | `the chunk is being sealed already` |
| A long handshake lets other tasks run (`dc8220e`) | A hello in records of one byte, all of it already in the socket, must take ten polls | It fails |
| A delete whose outcome is unknown stays so when its bucket goes | A commit is lost, and the bucket is deleted before the next | It fails if the older of two checks that mark the outcome as unknown is removed. The one that `a3d60ea` added changes nothing for a missing bucket, since the lookup of the bucket already did that: there had been no such bug |

**Topic:** Testing and measuring. Three leaks had gone unnoticed.
