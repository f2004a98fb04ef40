# Beside the peers, the first version and `5bd4df9f`

These are the runs behind [the benchmarks' page](../../docs/benchmarks.md). They took four virtual machines of 32 EPYC cores, which ran nothing else.
The build was `make build`. Each cell has its runs in order. A *turn* is a few minutes of runs, and is *disturbed* if the machine's cores waited
for their host's for over a tenth of their CPU time.

The comparison with `5bd4df9f` was disturbed in four turns of six, so it settles nothing, and three of its rows were run again. `make tuned`, the libraries' rows, `one-connection`, `storm` and `farm-full` were not run.

## `make bench`, at `fb6e23aa`

[The saved results](../../docs/benchmarks/results.json) have every run, to three digits, without each role's CPU. The harness's trials ran
one round of one or two workloads at a time. The second round was disturbed in `bulk-get` and `bulk-put` (12%), and in `farm-peak` (22%). The other turns waited under 3%.
We guessed 13 minutes for a round, and it took 17. So the first machine's time ran out in the third round of `farm-peak`, and the second machine ran the rest.

**S3 stops at 1,024 connections.** That is the default `s3.max_clients` of a gateway of 1 GiB, and the slow and stalled streams of `farm-mix` take them all. No call failed,
but small gets had a p99 of 13 s, and one class got nothing. We had raised Ceph's like limit, and had not thought of our own. With `--gateway-memory 8GiB`:

| `farm-mix` over S3 | |
|---|---|
| p99 of gets; of puts, ms | 9.47, 8.83, 9.28; 37.6, 43.0, 47.6 |
| CPU, s/GB | 17.2, 14.7, 16.6 |
| The gateway's peak, MiB | 2,189, 2,162, 2,067 |

That is slower and dearer than SeaweedFS, which does not sync, in a fifth of its memory.

The generator counted 244, 335 and 134 of MinIO's answers in `farm-mix` as wrong, among over 10,000 errors in each run. The harness keeps only the commonest reason, so we do not know why, and the fault may be the generator's.

## Bulk in memory, at `fb6e23aa`

No turn waited over 1%. Each store had a new cluster in each round, and they ran in the order of the columns. In its third, MinIO answered the first writes with `503 SlowDownWrite`.

| MB/s | Native | Own front | Separate front | MinIO | SeaweedFS |
|---|---|---|---|---|---|
| 32 gets of 4 MiB | 4639, 4554, 4600 | 4542, 4537, 4625 | 3557, 3236, 3543 | 3593, 3457 | 4421, 4175, 3938 |
| 32 puts of 4 MiB | 2315, 2315, 2390 | 1983, 1853, 1998 | 1784, 1531, 1662 | 2200, 2089 | 514, 736, 713 |
| One get of 256 MiB | 1029, 970, 960 | 768, 799, 849 | 768, 609, 759 | 543, 483 | 661, 694, 671 |
| One put of 256 MiB | 843, 805, 834 | 550, 545, 553 | 498, 439, 500 | 427, 387 | 223, 218, 212 |

One native get is as fast as one lane of the bare relay, which made 926 and 898 MB/s. So its target needs several lanes.

The same turns compared `eff39bb` with `fb6e23aa`. The page's median and range give all three runs of each.

## Full links

[The table](../../docs/benchmarks/full-link.jsonl) has the runs of `290f9948`. Four scenes ran at once, each on eight cores. Those with no bulk and 70% ended the turns of `5bd4df9f` below, and the others those of `290f9948`.
`fb6e23aa` had two turns that waited under 0.1%:

| p99 of gets; of puts, ms | Keelhaul | MinIO |
|---|---|---|
| `rack:0` | 2.8, 3.5; 5.5, 7.6 | 2.6, 2.8; 3.1, 3.5 |
| `rack:flat` | 6.5, 6.5; 9.2, 9.2 | 1,393, 1,958; 791, 881 |

`290f9948` had 7.8, 17.2 and 13.3 ms for those gets. The pacer changed between the two, and so did the machine. We cannot say which is the cause.

## `5bd4df9f` against `290f9948`

| Workload | Figure | `5bd4df9f` | `290f9948` |
|---|---|---|---|
| | Waited for the host, % | 2.2, **13, 11** | **31, 21,** 8.4 |
| `small-get` | CPU, us | 123, 130, 117 | 115, 93, 84 |
| | A second | 54151, 46457, 56930 | 55482, 70822, 78057 |
| | p99, ms | 4.99, 6.37, 4.99 | 4.83, 4.01, 3.06 |
| `small-put` | CPU, us | 575, 615, 618 | 552, 461, 443 |
| | A second | 24173, 21392, 19178 | 16645, 25343, 25156 |
| `thumbs` | CPU, us | 571, 689, 711 | 1286, 641, 487 |
| | Gets a second | 25915, 16992, 17407 | 4155, 17847, 30789 |
| `farm-control` | CPU, us | 2190, 2130, 1983 | 1638, 1818, 1404 |
| `farm-mix` | CPU, s/GB | 7.66, 9.40, 9.20 | 8.31, 9.21, 8.37 |
| | p99 of gets, ms | 3.55, 5.15, 4.45 | 4.64, 4.99, 4.35 |
| | p99 of puts, ms | 5.54, 8.77, 7.17 | 7.23, 8.89, 7.52 |
| `lone-put`, on disk | CPU, us | 3556, 4070, 4291 | 4182, 5865, 4986 |
| | p50, ms | 2.27, 2.62, 2.70 | 2.69, 3.76, 3.20 |

No call failed. The gain in `small-get` is not to be believed: `5bd4df9f` made 85,000 a second [on a quiet machine](cost-with-the-pacer-and-longer-slices.md).
A lone put on disk was 16 to 44% dearer in each pair, where 5% is allowed. So three rows ran again on a fourth machine, and no turn waited over 0.5%:

| Workload | Figure | `5bd4df9f` | `290f9948` | Ratio of medians |
|---|---|---|---|---|
| `small-get` | CPU, us | 89.4, 90.0, 91.6 | 89.6, 86.2, 92.1 | 1.00 |
| | A second | 86577, 84089, 84718 | 73962, 76263, 71180 | **0.87** |
| | p99, ms | 2.64, 2.88, 2.65 | 3.25, 3.12, 3.41 | **1.23** |
| `small-put` | CPU, us | 584, 522, 554 | 461, 427, 429 | 0.77 |
| | A second | 23524, 26934, 25324 | 25683, 26600, 26214 | 1.04 |
| | p99, ms | 9.92, 8.45, 9.09 | 8.89, 8.45, 8.32 | 0.93 |
| `lone-put`, on disk | CPU, us | 3943, 4382, 4343 | 4854, 3826, 4198 | 0.97 |
| | p50, ms | 2.50, 2.77, 2.78 | 2.98, 2.50, 2.59 | 0.94 |
| | p99, ms | 3.57, 3.90, 4.08 | 4.93, 3.79, 4.58 | **1.17** |

The lone put's medians are within the 5%, but its runs differ by more than that. `small-get` is slower in every run.

**Topic:** Testing and measuring.
