# What the fixes to the known bugs cost

Several [fixes](INDEX.md#bugs) touch the path of every request, so they were timed together.
The first time, the ranges before and after overlapped in every row. [The second time](#the-later-fixes),
only `farm-full` was worse, and [more runs](#farm-full-again) did not bear that out. The farm still fits
in the same memory. [The last fix](#marks-on-storage-nodes) makes small puts 13 to 25% slower.

**Status:** measured at `3bff815`, at `07db3bf4`, just before `8dd2740d`, at `b47d8941` and at `082aa5d8`, against `0924388`.

Each build ran three times, in turn, on one machine of 32 cores that had other tenants. The cluster had
one gateway, three storage nodes and a shard of three, with its disks in memory. Each cell is the median,
and then the range.

| Workload | | Before | After |
|---|---|---|---|
| `small-get` | thousand calls in 8 s | 229 (194 to 259) | 250 (201 to 286) |
| `small-put` | thousand calls in 8 s | 150 (148 to 189) | 150 (148 to 181) |
| `bulk-put` | calls in 5 s | 939 (663 to 969) | 952 (943 to 972) |
| `farm-mix`, in 256 MiB | failed calls | 0 | 0 |
| | small put's p99, ms | 6.8 (6.7 to 7.0) | 6.8 (6.7 to 6.8) |
| `farm-full`, in 4 GiB | failed calls | 0 | 0 |
| | most streams open | 293,739 (293,461 to 294,546) | 293,704 (293,508 to 294,549) |
| | small get's p99, ms | 38 (34 to 48) | 41 (33 to 58) |
| All five | seconds of CPU | 1,216 (1,211 to 1,261) | 1,257 (1,234 to 1,264) |

The noise would hide a loss of a tenth or so. An earlier series on a quieter machine, before the last
fixes to the clients, found the same, with 1.7% more CPU.

These costs are real, and this does not show them:

- `keelhaul serve` and shards of five [sync twice for each commit](bugs/serve-loses-the-end-of-its-log.md).
- A file that was written in the last two minutes [is synced before its upload](bugs/edit-that-keeps-the-mtime-is-lost-by-mv.md),
  and `mv` reads each file twice.
- A gateway [sets memory aside](bugs/one-tenant-stops-lists-and-revocation.md), so one that is filled to its
  ceiling admits fewer streams. By arithmetic, that is a tenth fewer in 1 GiB. `farm-full` does not reach it.

## The later fixes

The same was done at `07db3bf4`, on a quieter machine. In the last of its three runs the host held the
machine's cores back for 140 s in all, against 3 to 12 s in the others.

| Workload | | Before | After |
|---|---|---|---|
| `small-get` | thousand calls in 8 s | 315 (286 to 332) | 343 (222 to 353) |
| `small-put` | thousand calls in 8 s | 189 (161 to 189) | 194 (186 to 196) |
| `bulk-put` | calls in 5 s | 1,142 (651 to 1,184) | 1,170 (1,109 to 1,188) |
| `bulk-get` | calls in 5 s | 3,258 (3,179 to 3,341) | 3,343 (3,220 to 3,365) |
| `farm-mix`, in 256 MiB | failed calls | 0 | 0 |
| | small put's p99, ms | 5.8 (5.5 to 7.9) | 5.7 (5.7 to 6.0) |
| `farm-full`, in 4 GiB | failed calls, of 140,000 | 0 | **10 (0 to 18)** |
| | most streams open | 293,644 (293,605 to 293,664) | 293,671 (293,667 to 294,171) |
| | small get's p99, ms | 12 (12 to 14) | **18 (16 to 123)** |
| All six | seconds of CPU | 1,895 (1,873 to 1,924) | 1,867 (1,857 to 1,940) |

It does not show these:

- Every upload of a file [reads it twice](bugs/edit-that-moves-no-time-is-saved-torn.md).
- A write with the caller's own key [makes one more round trip](bugs/late-attempt-commits-after-a-definite-resend.md).

## `farm-full` again

Those failed calls looked like a new bug, so `farm-full` was run four more times on each side, with the
reasons kept. "After" has the fixes up to `c3631985`, and that of [a download that must be
decoded](bugs/decoding-waits-for-unanswered-take-backs.md). The runs are in the order of how long the host
held the machine's cores back.

| Build | Cores held back, s | Failed calls | Small get's p99, ms | Most streams open |
|---|---|---|---|---|
| Before | 116 | **44** | 42 | 293,734 |
| After | 41 | **12** | 19 | 293,641 |
| Before | 39 | 0 | 18 | 293,636 |
| After | 12 | 0 | 15 | 293,648 |
| After | 10 | 0 | 12 | 293,668 |
| Before | 4 | 0 | 10 | 293,401 |
| Before | 2 | 0 | 14 | 293,613 |
| After | 1 | 0 | 10 | 293,534 |

Both builds fail a few calls when they are short of CPU, and in the same way: each was a download that
began during the warm-up, and waited 30 s for its next bytes. Both used the same CPU (1,204 and 1,207 s).
So the fixes are not the cause, though so few runs cannot show that they leave the margin just as wide.
This workload needs nearly all of 32 cores while its streams open. Why a few downloads wait so much
longer than the rest is not known. At a quarter of the size, neither build failed a call in three runs.

## The last fixes

[The audit's fence](bugs/audit-misses-some-late-commits.md) and [the root's wait after an
override](bugs/cut-off-gateway-writes-to-a-lost-bucket.md) are checked in every write, so the timing was
repeated at `b47d8941`, with three runs on each side. The machine was slower and noisier than before. The
ranges overlap in every row, but three medians are worse by 4 to 18%, and a loss of that size could be real.

| Workload | | Before | After |
|---|---|---|---|
| `small-get` | thousand calls in 8 s | 201 (159 to 223) | 165 (160 to 250) |
| `small-put` | thousand calls in 8 s | 134 (128 to 137) | 128 (111 to 137) |
| `bulk-put` | calls in 5 s | 842 (635 to 850) | 781 (718 to 879) |
| `farm-mix`, in 256 MiB | failed calls | 0 | 0 |
| | small put's p99, ms | 9.2 (8.3 to 11.1) | 8.9 (7.3 to 9.5) |
| All four | seconds of CPU | 608 (606 to 669) | 619 (561 to 658) |

## Marks on storage nodes

Every write now [waits until a storage node has synced its mark](bugs/old-shard-passes-once-its-witnesses-restart.md).
That has a cost which can be measured. These are three runs on each side, at `082aa5d8`. The host held the
cores back for 11 to 26 s in the runs after, and for 1 to 2 s in those before, which may account for a part of it.

| Workload | | Before | After |
|---|---|---|---|
| `small-put`, disks in memory | thousand calls in 8 s | 166 (162 to 187) | **124 (121 to 158)** |
| `small-put`, one real disk | thousand calls in 8 s | 119 (116 to 120) | **104 (101 to 107)** |
| `small-get` | thousand calls in 8 s | 273 (262 to 320) | 248 (210 to 285) |
| `farm-mix`, in 256 MiB | failed calls | 0 | 0 |
| | small put's median, ms | 3.0 (2.8 to 3.2) | **4.0 (3.6 to 4.1)** |
| | small put's p99, ms | 6.7 (6.1 to 8.3) | 7.8 (7.1 to 8.2) |
| All four | seconds of CPU | 565 (563 to 569) | 581 (578 to 587) |

So small puts are 13 to 25% fewer, and each takes about a millisecond longer. On a disk that syncs slowly,
a put takes one such sync longer. `farm-full` was not run again, and neither was a catalog that outgrows
[a member's smaller cache](bugs/members-cache-is-outside-its-budget.md). [The published benchmarks](runs/first-version.md)
are from before all these fixes.

Since then, a write [is not confirmed at all without its mark](bugs/old-shard-passes-if-no-storage-node-has-its-marks.md), where it
used to stop waiting after a second. That costs availability: deletes, empty puts and changes of buckets and of the policy need a storage
node. It adds no round trip to a write in a sound cluster, and has not been timed.

## Old copies of the catalog

Two later fixes add to the path of a request. Neither has been timed on an idle machine, or against `0924388`.

- A request to a range that has been moved, split or restored, outside the root shard, [waits until its era is vouched
  for](bugs/old-root-misses-a-gateway-cut-off-with-a-storage-node.md). That entry has timings from a very busy machine. While the root is down, such
  ranges [need enough storage nodes](bugs/vouching-stops-other-shards-in-a-root-outage.md), so some outages of the root now stop names that they did not.
- After an election, a shard's requests [wait for the storage nodes' marks](bugs/old-shard-serves-until-a-keeper-compares-it.md), which is one round trip if all are up.
