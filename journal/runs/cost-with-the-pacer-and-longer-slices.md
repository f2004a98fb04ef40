# What an operation costs, with the pacer and longer slices

Small puts take 19% less CPU than in `5bd4df9f`, small gets 7% less, and `farm-mix` 13% less. The aims were 40%, 40% and 25%.
Three figures are worse in every run: the rate and the p99 of `small-get`, and the p99 of puts in `farm-mix`.

`5bd4df9f` and `662d4b38` ran in turn on an idle machine of 32 cores, three times each, with `make build` and the default settings. The machine's cores waited
for their host's for under 0.5% of their CPU time. Each cell has the three runs, in order.

| Workload | Figure | `5bd4df9f` | `662d4b38` | Ratio of medians | Aim |
|---|---|---|---|---|---|
| `small-get` | CPU, us | 94.2; 90.2; 83.4 | 79.5; 84.1; 84.9 | 0.93 | 0.6 |
| | A second | 82,528; 85,015; 91,428 | 81,967; 78,927; 77,563 | **0.93** | |
| | p99, ms | 2.73; 2.72; 2.48 | 2.90; 2.98; 3.04 | **1.10** | |
| `small-put` | CPU, us | 544; 517; 519 | 413; 447; 420 | 0.81 | 0.6 |
| | A second | 25,724; 27,356; 26,760 | 26,577; 26,092; 26,630 | 0.99 | |
| | p99, ms | 8.64; 8.16; 8.26 | 8.57; 8.38; 8.38 | 1.02 | |
| `thumbs` | CPU, us | 579; 548; 552 | 460; 463; 492 | 0.84 | 0.55 |
| | Gets a second | 26,412; 27,853; 27,510 | 33,387; 33,443; 31,082 | 1.21 | |
| | p99 of gets, ms | 13.7; 12.8; 12.6 | 11.5; 11.3; 12.0 | 0.90 | |
| | p99 of puts, ms | 17.7; 16.4; 16.3 | 15.9; 16.0; 16.5 | 0.98 | |
| `farm-control` | CPU, us | 1,751; 1,543; 1,654 | 1,375; 1,276; 1,557 | 0.83 | 0.65 |
| | p99 of gets, ms | 2.25; 2.29; 2.08 | 1.90; 1.78; 2.06 | 0.84 | |
| | p99 of puts, ms | 3.82; 3.71; 3.73 | 3.50; 3.60; 3.87 | 0.97 | |
| `farm-mix` | CPU, s/GB | 7.91; 8.20; 8.05 | 7.02; 7.03; 7.68 | 0.87 | 0.75 |
| | p99 of gets, ms | 3.89; 3.69; 3.74 | 3.71; 3.66; 4.13 | 0.99 | 0.85 |
| | p99 of puts, ms | 5.76; 5.98; 5.57 | 6.17; 6.14; 6.88 | **1.07** | 0.75 |
| `bulk-get` | CPU, s/GB | 3.24; 3.37; 3.38 | 2.86; 2.92; 3.06 | 0.87 | |
| | MB/s | 3,580; 3,685; 3,567 | 3,974; 3,994; 3,812 | 1.11 | |
| `bulk-put` | CPU, s/GB | 9.03; 7.17; 6.67 | 7.48; 6.28; 6.35 | 0.89 | |
| | MB/s | 1,515; 2,281; 2,459 | 1,933; 2,366; 2,393 | 1.04 | |

The data is in memory, where a storage node now reads at once, with no other thread. That part of the gets' gain does not carry over to a disk.
[Longer slices](../light-slices.md) probably cost `small-get` its rate, and [seals in rounds](../seals-in-rounds.md) may cost the puts their p99. Neither was timed alone in this build.

**Topic:** Testing and measuring.
