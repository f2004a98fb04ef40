# A rebuild reads from its least busy sources

A node that computes pieces asks the six holders at which it has the fewest reads waiting. On a spinning disk it works on sixteen pieces at once,
does not wait for its own disk, and may read 200 MB/s. Beside the farm's load a column then gets 11 to 12 MB/s, where it had 6.3.

**Status:** in force. [Planning](../docs/benchmarks/disks.md#measured) has the present figures.

## The problem

Three hours for 16 TB need [11.9 MB/s for a column](spreading-repair.md). A step reads 155 KB on average from six of eight sources, at 9.1 ms
each. So idle sources could give 23 MB/s, and ones that clients keep 46% busy about 12. We had half of that, with the disks idle for a third of their time.

## Each change

`python3 -m bench.disks rebuild --ssd --stages 1 --written-mb 6.4`, on a release build. Each row is one run, in which the column took 2.5 to 10 s.
The final build gave 11.0 in another, so differences under 1 MB/s are noise.

| | One column, MB/s | Twelve disks, % busy |
|---|---|---|
| Before | 6.3 | 65 |
| All the changes, with four fetches at once | 11.9 | 77 |
| but always the data pieces first | 9.2 | 70 |
| but waiting for its own disk before each step | 10.4 | 74 |
| but eight pieces at once | 10.3 | 76 |
| but at most 100 MB/s | 11.7, and 10.1 in an earlier run | 76 |
| but two fetches at once, which is what was kept | 11.2 | 79 |

The rate matters on nearly idle disks: 13.5 MB/s with the old limit, and 16.2 with the new.

When every disk serves many columns they are now 99% busy, where they were 90%. That gains a fifth, and the p99 of large downloads meanwhile rose from 470 to 600 ms
under load, and from 150 to 290 ms without.

## What is left

The sources have no time to spare, so only fewer seeks would help. Gateways could write to a few of each disk's groups at a time, so that a
column lay in long runs. That was not built. Small p99 on solid-state disks had seemed to rise 4.7 times, but that was the slowest of a hundred calls, in a debug build.

**Topic:** Failure, repair and collection. Each step waited for the slowest of six fixed sources.
