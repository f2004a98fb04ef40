# Release 0.2.0 met its aims of safety, and missed most of those of speed

The ten steps began at `5bd4df9f`, and `290f9948` is the last commit that changes the product. A target is in brackets. Most figures are from one run, or from three; each link has the method and the build.

| Step | Met | Missed, or not shown |
|---|---|---|
| 1. [Known losses and wrong answers](runs/every-reproduction-again.md) | No reproduction shows a loss or a wrong answer. | They were never all right in one run, and 18 had to be adapted. An S3 download that stalls can still be cut short. |
| 2. The archive | `recover` loses nothing when every disk of the catalog is destroyed. A lone put costs 0.97 of the CPU and 0.94 of the median time (1.05). | Its p99 is 1.17. Five mutants of the archive and of rollbacks [were not noticed](runs/seeds-and-mutants-of-0.2.0.md) in 13 to 18 seeds. A rebuild from the archive alone is not timed at scale. |
| 3. One model, and the manual | All 105 pairs of features met. A newcomer followed the guides. | The model finds 3 of 20 removed fixes (15). CI has about 70 fixed seeds (200). A small put meets [57 mechanisms, where it met 52](what-went-and-what-came.md). |
| 4. [Full links](../docs/benchmarks/congested.md) | The p99 of gets is 14 to 50 ms on 2,400 connections (100), and 10 to 11 on a client's link (12). | A gateway's link has 15 to 63 (12), a rack's 15 to 25 (7), storage's 49 to 159 (14), and a far one 154 to 162 (120). Disks are not paced. |
| 5. [Machines that half work](../docs/benchmarks/faults.md) | 60 of 65 faults are within 250 ms, and no call fails. No call is hedged without a fault. | The other five take 272 to 424. In overload a modest client's p99 is 274 to 1,589 ms (100), and goodput falls to 66% (85). |
| 6. [CPU and bulk](../docs/benchmarks.md) | | A small get costs 1.00 of the CPU, and a put 0.77 (0.6). Small gets' rate is 13% lower. Native bulk is 1.10, 1.08, 1.45 and 2.05 times the best peer's (1.6, 1.6, 4 and 3). |
| 7. [Growth](../docs/scale.md#ten-farms) | 128 shards serve. Watchers cost 1.1 times (1.2), and a stem's list 1.1 (1.5). | The cost of a change of the map, four keepers, and growth to 64 shards are not shown. The list of a folder that is no stem costs 8.4 times. |
| 8. [The mount](../docs/benchmarks/folders.md) | Real tools give a local disk's results. The checker passes through two mounts and 128 kills. A MOV is 2.1 times as fast as a peer's (2). | A whole read is 1.8 times as fast (2), and small puts 0.4 (2). |
| 9. Zones and upgrades | Three zones take 1.83 times the bytes. None of 498,204 calls failed with one down for ten minutes. A rolling restart cost 34 ms at worst (250). | While the zone catches up, the p99 of gets is 95 ms (8). No container has run. |
| 10. The checks, and [the farm](runs/the-paced-farm.md) | [On all seven layouts](runs/audit-of-the-last-build.md), and on 256 machines, nothing was lost, stale or corrupt. | The farm carried 11.0 GB/s (15), with a p99 of 4.8 times the control's (3). 12 promises broke, mostly by slowness. 15 new seeds ran on the last commit (3,000). |

## What held the checks back

All of them shared one machine of 32 cores with the builds, and needed about twice its CPU. Priorities did not help: Linux gives each shell's session an equal share, whatever `nice` says.
So the seeds starved, one whole run of CI was void, and many timings had to be taken again. They should run one after another, after the last change.

**Topic:** Testing and measuring. The targets of 0.2.0 beside what was measured.
