# Each of the ten steps was built, and each missed a target

This is about [work that has not landed](unlanded-speed-work.md).

The steps began at `ef32bf44`. A target is in brackets.

| Step | Met | Missed |
|---|---|---|
| 1. Wrong answers, and [bad links](../docs/benchmarks/links.md) | No reproduction shows its bug. | Without BBR, a lossy link has carried as little as 47% of plain TCP (70). |
| 2. Old copies of the catalog | There is one design, and old folders open whole. | It is not fewer lines. The seeds below fail. |
| 3. Checks and structure | The catalog is divided. | CI takes about 15 minutes (12). A dependency still brings `protobuf` 2.28. |
| 4. [A month](../docs/benchmarks/month.md) on [full disks](../docs/operate/planning.md) | No call of the month failed. Healthy 0.76 s after a restart (5). An outage copies 1.7% (5). | A rebuild extrapolates to 8 hours (3), with up to 2.1 times the p99 (1.5). Expiry beside 100 million takes 67.5 s (60). |
| 5. [Small operations](../docs/benchmarks.md) and [failover](../docs/benchmarks/failover.md) | | All ten ratios: 0.70 to 0.86 (0.45 to 0.7). One election in half an hour of overload (0). |
| 6. Bulk | Popular gets for each busy core, Python, Go, fsspec and the command's start | HTTPS gets and puts are 1.02 and 1.08 times MinIO's (1.6; 1.5). A lone get is 0.93 of the best peer's (2), and a copy 1.1 of MinIO's (2). |
| 7. [Undo](../docs/benchmarks/undo.md) and quotas | Undo and `set` | A list past a million names that were just deleted costs 13 ms of CPU (1.1). |
| 8. [Live uploads](../docs/benchmarks/live.md) | A flush arrives in 5.4 ms at p99, and 7.0 beside the farm (20; 50). | Beside 500 channels, small gets' p99 is 7 to 50 times its control's (1.5). |
| 9. [The mirror](../docs/benchmarks/mirror.md) and the log | The log costs 3.6% (5). | On six cores, a first copy fills 72 to 78% of the link (80), at 3,700 to 4,500 thumbnails a second (5,000). The lag's p99 is 0.6 to 2.3 s (2). |
| 10. [Many machines](../docs/scale.md) | 15.3 GB/s (15) | The p99 is back 24 to 35 s after a power cut of all (5). |

[The README](../README.md#known-issues) lists the open bugs.

## Seeds that fail

We ran 3,000 from 270608000, at `45e89c68`. `make sim SEEDS=1 SEED=N` repeats one. None has a test in `testing/known-bugs` yet.

| Seed | How it ends | What we know |
|---|---|---|
| 270608298 | After a rollback, a shard serves nobody: "a key range is not where the cluster map says". | The cause has not been found. |
| 270608501 | After a rollback, a shard waits for the notes of four storage nodes that are up. | Their disks went back to before that shard's first note, so it must wait. The simulated operator does not follow the status's advice in that case. |
| 270608352 | With everything deleted, a node still takes 7.6 MB, where 6.3 are allowed. | Seven heap files remain, though the cluster counts no chunk. That disk had bad sectors, and then its node restarted. |
| 270610289, 270610846 | A delete is refused with `KeyExpired`. | Not examined. |

**Topic:** Testing and measuring. The targets beside what was measured, and the seeds that still fail.
