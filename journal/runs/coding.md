# Benchmarks of erasure coding

These compare 4+2 (`9f09342`) with the first version's three copies (`01ce931`), on seven storage nodes that share one disk. The two builds ran in turn, three times each,
in the same rounds and on the same machine as [the small operations](small-operations.md). A cell lists every run, and a ratio is of the medians. No call failed, and no answer was wrong.

`python3 -m bench.compare coded` runs them all. The *relay* is [the floor for CPU](../bare-relay.md): a program that only encrypts, checks, codes, passes on and syncs the bytes.
It was measured just before each run, and so was the disk.

## Bulk

| | | Before | After | Target | |
|---|---|---|---|---|---|
| `bulk-put` | MB/s | 912, 884, 809 | 1,625, 1,611, 1,566 | 1.8 times | met: 1.82 |
| | % of what the disk allows for coded data | 30, 31, 35 | 55, 56, 78 | 90 | **missed** |
| | CPU, s/GB | 9.94, 9.45, 9.77 | 6.02, 5.89, 5.48 | | |
| | ... over the relay's | 2.18, 2.06, 2.08 | 1.31, 1.30, 1.23 | 1.4 | met |
| `bulk-get` | MB/s | 3,437, 3,433, 3,444 | 3,389, 3,444, 3,541 | | |
| | CPU, s/GB | 3.66, 3.51, 3.55 | 3.67, 3.58, 3.53 | | |
| | ... over the relay's | 1.42, 1.33, 1.40 | 1.40, 1.41, 1.44 | 1.5 | met, as it was before |
| One download alone | MB/s | 548, 644, 631 | 815, 797, 899 | | |
| | % of one lane of the relay | 66, 63, 71 | 84.3, 84.9, 91.4 | 85 | just **missed** in two rounds |

The disk's own speed moved by half between rounds, while the uploads' hardly moved. So on this machine something other than the disk limits them.
They were also meant to be faster than SeaweedFS's, which was not run again.

## The farm

`farm-mix` was measured for 21 s, once its bursts were steady. In the new build 94% of what applications wrote in that time had reached the gateway, which flatters its CPU by about 2%.

| | | Before | After | Target | |
|---|---|---|---|---|---|
| `farm-mix` | bytes at rest, for each uploaded | 3.05, 3.06, 3.05 | 1.59, 1.58, 1.58 | 1.6 | met |
| | bytes written to the disk, for each | 3.29, 3.30, 3.31 | 1.93, 1.93, 1.93 | 1.75 | **missed** |
| | CPU, s/GB | 12.5, 12.1, 11.7 | 10.4, 10.4, 10.9 | 0.65 | **missed:** 0.86 |
| | small get p99, ms | 4.4, 5.0, 3.6 | 4.5, 4.5, 6.1 | no worse | 1.02; [a quiet host shows 2 to 11% more](../tasks-run-where-woken.md#one-task-begins-a-slice) |
| | small put p99, ms | 65, 75, 9.3 | 8.6, 9.2, 17.8 | no worse | met |
| | a plain sync's p99, ms | 20, 25, 1.8 | 2.4, 2.4, 5.4 | | |
| `farm-peak` | small put p99, ms | not run | 12.5, 11.5, 23.2 | | |
| | ... over its control's | | 2.35, 2.08, 2.51 | 2 | **missed** |
| | a plain sync's p99, ms | | 3.7, 3.3, 7.5 | | |

With a disk for each node, the target for `farm-peak` is 1.5. That has not been measured.

## With a node dead

| | | Before | After | Target | |
|---|---|---|---|---|---|
| A range of 64 KiB | p99, ms | 3.6, 2.7, 2.1 | 2.5, 2.5, 11.3 | 1.1 times | met by medians, at 0.93; **missed** in the disturbed round |
| | p99 with a node dead, ms | 3.5, 3.0, 2.3 | 3.5, 3.0, 12.3 | 2 times the above | met: 1.40, 1.22, 1.09 |
| While a node is rebuilt | small get p99, over that before it died | not run | 1.27, 1.26, 1.15 | 1.5 | met |
| | small put p99, likewise | | 1.24, 1.26, 1.13 | 1.5 | met |
| | MB/s rebuilt | | 80, 91, 101 | | |

The remaining targets are tests, which `make test` runs on real nodes.

| | |
|---|---|
| Any 2 of 7 nodes, or any 3 of 10, are destroyed at once, and every coded object reads back | `testing/system/coding/losses.rs` |
| A node goes in the middle of stripes, and no error reaches the application | `testing/system/faults/coded.rs` |
| 7,000 uploads stop within a stripe, the budget holds, and other streams go on | `testing/system/coding/bursts.rs` |
