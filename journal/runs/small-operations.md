# Benchmarks of small operations

These compare `9f09342` with the first version (`01ce931`). The two builds ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores and
one disk. A cell lists every run, and a ratio is of the medians. There were 7 storage nodes, and one gateway unless a row says otherwise. Servers had 24 cores and the load
generator 8. TLS and syncs were on, no call failed, and no answer was wrong.

**Most targets are missed.** Puts wait less than they did, but no small operation is much cheaper, and gets flat out are dearer. [The journal](../cost-of-small-operations.md) says why.
[The last changes to the catalog's batches](#after-the-changes-to-the-catalogs-batches) were measured apart, and win back a part of that.

The machine's host is shared, and took between 0.1 and 0.5 of a core from it in each round. The new build's third round was disturbed most: its plain syncs took up to six
times as long. Runs were cut to between 3 and 21 s. A *control* is the same run without its bulk or stalled streams.

## At the farm's rate

`python3 -m bench.compare measure farm-mix -- --only small-get` gives the first row; [bench/README.md](../../bench/README.md) has the other commands.

| | | Before | After | Target | |
|---|---|---|---|---|---|
| `farm-mix`'s control | CPU for a get, us | 1,241, 1,161, 1,052 | 1,048, 1,267, 1,835 | half | **missed:** 1.09 |
| | CPU for a put, us | 5,443, 5,033, 4,712 | 3,643, 4,537, 4,683 | half | **missed:** 0.90 |
| | get p99, ms | 4.9, 4.0, 3.3 | 2.7, 3.3, 9.6 | | |
| | put p99, ms | 10.4, 8.6, 8.4 | 5.7, 6.8, 18.9 | two thirds | **missed:** 0.78 |
| | a plain sync's p99, ms | 1.1, 1.0, 0.9 | 0.8, 0.9, 5.3 | | |
| `farm-mix` | get p99, ms | 4.4, 5.0, 3.6 | 4.5, 4.5, 6.1 | 1.2 times the control, or 1 ms more | **missed:** 1.35 times, and 1.2 ms more |
| | put p99, ms | 65, 75, 9.3 | 8.6, 9.2, 17.8 | the same | **missed:** 1.36 times |
| | a plain sync's p99, ms | 20, 25, 1.8 | 2.4, 2.4, 5.4 | | |
| `farm-names`, on 40 gateways | all servers' CPU, us an operation | 643, 678, 689 | 614, 638, 709 | half | **missed:** 0.94 |
| | get p99, ms | 230, 143, 146 | 134, 116, 60 | a tenth | **missed:** 0.79 |
| | put p99, ms | 2,228, 1,114, 1,278 | 175, 168, 85 | a tenth | **missed:** 0.13 |
| | a plain sync's p99, ms | 5.7, 6.2, 4.6 | 6.2, 6.8, 5.2 | | |

`farm-names` took the load average to between 29 and 35, so its waits include waiting for a core.

## Flat out

| | | Before | After | Target | |
|---|---|---|---|---|---|
| `small-get` | CPU, us an operation | 156, 132, 126 | 147, 153, 159 | 0.7 | **missed:** 1.16 |
| | operations a second | 65,965, 81,025, 82,032 | 60,001, 57,995, 51,987 | | **worse:** 0.72 |
| `small-put` | CPU, us an operation | 654, 574, 563 | 590, 584, 607 | 0.6 | **missed:** 1.03 |
| | operations a second | 14,537, 16,852, 16,629 | 15,719, 15,239, 14,558 | | |
| `bulk-get` | CPU, s/GB | 3.66, 3.51, 3.55 | 3.67, 3.58, 3.53 | no worse | met, within the runs' range: 1.01 |

## After the changes to the catalog's batches

[These changes](../catalog-round-trips.md) came after `9f09342`. They were measured on the same kind of machine, in runs of 3 to 6 s, as one build in which they could be
turned off. The host took up to 0.7 of a core from the rounds of gets, of which only the second was quiet, and 3.7 cores from the second round of the other workloads. No call failed.

| | | `01ce931` | Without them | With them | |
|---|---|---|---|---|---|
| `small-get` | operations a second | 50,077, 78,195, 21,032 | 36,640, 55,492, 15,716 | 46,870, 64,354, 61,943 | **still worse:** 0.82 in the quiet round |
| | CPU, us an operation | 188, 138, 269 | 219, 161, 294 | 198, 159, 161 | **missed:** 1.15 in the quiet round |
| `small-put` | operations a second | 11,128, 15,238, 14,943 | 10,641, 13,698, 17,187 | 11,541, 15,559, 17,128 | |
| | CPU, us an operation | 848, 615, 624 | 847, 637, 566 | 738, 544, 495 | **missed:** 0.87 |
| | put p99, ms | 19.2, 14.3, 15.7 | 18.8, 14.9, 11.3 | 17.2, 14.4, 11.8 | |
| | a plain sync's p99, ms | 3.8, 2.9, 3.3 | 4.0, 3.4, 3.0 | 3.0, 3.2, 2.4 | |
| `bulk-get` | CPU, s/GB | | 5.44, 7.00, 3.79 | 5.43, 4.47, 3.62 | no worse |
| `farm-mix` | CPU, s/GB | | 12.5, 12.9, 8.3 | 9.4, 10.8, 9.5 | within the runs' range |
| | get p99, ms | | 5.8, 5.7, 4.3 | 4.5, 4.9, 4.2 | |
| | put p99, ms | | 11.6, 12.3, 8.3 | 8.5, 11.1, 8.6 | |
| | a plain sync's p99, ms | | 3.2, 3.6, 1.9 | 2.0, 2.7, 2.3 | |
| `farm-names` | CPU, us an operation | | 708, 614, 703 | 694, 461, 656 | |
| | get p99, ms | | 78, 264, 74 | 102, 2,900, 219 | worse, but see below |
| | put p99, ms | | 103, 326, 96 | 214, 4,620, 397 | |
| | a plain sync's p99, ms | | 3.7, 8.4, 3.1 | 4.1, 20, 6.8 | |

`farm-names` took the load average to between 34 and 63, and the run with the changes always came second, so its waits decide nothing. Smaller clusters that ran side by side
[were no slower with the changes](../catalog-round-trips.md#what-it-does-not-help). A lone get's CPU and latency did not change.

## Beside stalled streams

These were run on the new build only. `farm-full` is the whole farm on [one gateway of 4 GiB](overload.md#the-whole-farm-on-one-gateway), with the disks in memory.

| | | Control | Whole workload | Target | |
|---|---|---|---|---|---|
| `one-connection` | get p99, ms | 5.8, 6.3, 5.6 | 6.3, 5.6, 5.1 | 1.2 times the control, or 1 ms more | met |
| | put p99, ms | 12.2, 9.4, 8.6 | 9.3, 8.8, 7.6 | the same | met |
| | a plain sync's p99, ms | 2.0, 2.1, 2.1 | 1.8, 2.1, 1.9 | | |
| | `bulk-get`, MB/s | 754, 791, 801 | 728, 821, 882 | | |
| `farm-full` | streams open at once | | 293,976, 293,797, 292,994 | all admitted, with no error | met |
| | least class delivered, % | | 0.3, 4.6, 99.5 | 95 | **missed** in two rounds |
| | get p99, ms | 5.1, 4.7, 5.1 | 258, 39, 10.4 | 3 times the control | **missed** in two rounds |
| | put p99, ms | 6.2, 5.5, 6.6 | 285, 38, 12.6 | the same | **missed** in two rounds |
| | a plain sync's p99, ms | 0.2, 0.2, 0.2 | 0.1, 0.1, 0.2 | | |

## Measured only earlier

These were not run again. They are rougher, since they come from earlier commits, on a few cores of machines that had other work.

| | Before | After | Target | |
|---|---|---|---|---|
| [Twice the capacity, offered](overload.md): share of the peak's bytes | 83% | 98%, 83%, 89% | 90% | **missed** in two runs |
| [Beside a greedy tenant](overload.md): small get p99, ms | 2,851, 1,475, 1,819 | 30, 34, 33 (alone: 6.5, 10.0, 6.7) | 5 times alone | met in 14 of 15 cases |
| [A gateway's link made slow](../peer-health.md): longest small wait in Rust, s | 3.67, 1.30, 1.41 | 0.52, 0.39, 0.43 | 1.5 | met |
| The same in Go | 1.44, 1.13, 0.03 | 0.20, 0.32, 0.31 | 1.5 | met |
