# What plain calls, hedges and stems cost together

A small put takes 9% less CPU than in `5bd4df9f`, though it now keeps an archive. Nothing else has changed by more than the noise.
The aim was 40% less for small gets and puts, and 25% less for `farm-mix`.

`5bd4df9f` and `b01e2579` ran in turn on an idle machine of 32 cores, three times each, with `make build`, and with `pace_bulk` off. The machine's cores waited
for their host's for under 1% of their CPU time. Each cell has the three runs, in order.

| Workload | Figure | `5bd4df9f` | `b01e2579` | Ratio of medians |
|---|---|---|---|---|
| `small-get` | CPU, us | 97.6; 90.3; 91.0 | 88.8; 96.4; 83.7 | 0.98 |
| | p99, ms | 2.88; 2.64; 2.67 | 2.53; 2.93; 2.50 | 0.95 |
| `small-put` | CPU, us | 541; 563; 533 | 490; 504; 476 | **0.91** |
| | p99, ms | 8.70; 9.15; 8.64 | 8.89; 9.02; 8.45 | 1.02 |
| `farm-mix` | CPU, s/GB | 7.82; 8.17; 7.84 | 7.75; 7.90; 7.72 | 0.99 |
| | p99 of gets, ms | 3.76; 3.84; 3.76 | 3.81; 3.92; 3.87 | 1.03 |
| | p99 of puts, ms | 5.54; 6.05; 5.86 | 5.79; 6.17; 5.79 | 0.99 |
| `bulk-get` | MB/s | 3,616; 3,543; 3,692 | 3,612; 3,970; 3,738 | 1.03 |
| `bulk-put` | CPU, s/GB | 9.46; 7.25; 6.92 | 7.51; 6.54; 6.44 | 0.90 |
| `lone-put`, on a disk | CPU, us | 3,985; 4,280; 3,722 | 3,688; 3,677; 4,203 | 0.93 |
| | p50, ms | 2.50; 2.67; 2.38 | 2.37; 2.30; 2.72 | 0.95 |

Only for `small-put`'s CPU are the two ranges apart. The lone put's [15% loss](cost-of-the-archive.md) does not show here, though nothing was changed for its sake, and its
runs differ among themselves by as much. The builds differ by many changes, so no figure is one change's own share.

**Topic:** Testing and measuring.
