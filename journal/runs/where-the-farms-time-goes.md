# Where the whole farm's time goes

At full size `acbad161` carries 13.8 GB/s of the 15.4 that are offered, which is within 1.4 times the limit. But small operations beside bulk take seven to nine times their
limit, and hundreds of transfers fail with no fault. The machines mostly wait, and mostly for one another's queues.

## The runs

Each is one run of `bench.machines farm`, on 256 virtual machines with about 900 cores, and 280,000 streams open at once. The gateways' cache was off. No answer was wrong, but no
history was recorded for the checker. The machines are joined by tunnels that use their own cores, so the network is slower than a real one, and runs vary.

| Run | Machines for the catalog, gateways, storage and clients | Their cores | Options |
|---|---|---|---|
| `acbad161` | 24, 70, 102, 60 | 3, 4, 3, 4 | `--seconds 100 --drop-at 50 --lasts 258` |
| A trial, on the same machines five minutes earlier. It had patches for the pacer and the timers, and others for the catalog's waits. | The same | The same | The same |
| `acbad161` with all members on six machines, on other hosts | 6, 72, 110, 68 | 8, 4, 3, 4 | `--seconds 120 --drop-at 60` |

[The folder beside this page](where-the-farms-time-goes) has each run second by second.

## Beside the limit

The limit for bytes is what plain TCP carried between the same machines, in the same pattern, just before. A get cannot take less than two round trips, nor a put less than three and a
half and two syncs. Those limits were drawn from the round trips and syncs that the machines had with no bulk. Figures beside bulk are from before the connections were dropped.

| | The limit | `acbad161` | Its ratio | The trial | Six catalog machines |
|---|---|---|---|---|---|
| GB/s | 19.4 | 13.8 | 1.4 | 15.0 | 10.2, of a limit of 18.5 |
| Failed transfers | 0 | 779 | | 0 | 10,023 |
| Ranges of masters that were unfinished 10 s after the end | 0 | 3,118 | | 688 | 45,505 |
| Repairs of sound chunks, each second | 0 | 103 | | 137 | 355 |
| A small get alone: p50 and p99, ms | 6, 26 | 8, 36 | 1.4 | 7, 37 | 24, 156 |
| A small put alone | 12, 36 | 18, 49 | 1.4 | 15, 63 | 64, 375 |
| A small get beside bulk | 6, 26 | 59, 224 | 9 | 74, 831 | 101, 594 |
| A small put beside bulk | 12, 36 | 82, 240 | 7 | 94, 635 | 177, 688 |
| A plain round trip to storage, beside bulk | 2.5, 17 | 17, 71 | | 21, 120 | |
| The gets' p99 in the worst second after every connection was dropped | | 774 | | 4,784 | 12,600 |
| The servers' CPU, s/GB | 3.0, by a skeleton on one machine | 10.6 | 3.5 | 9.7 | 16 |

## The machines

The farm's load is steady, so no machine finishes before another. Each cell has the median machine, the one at the 90th percentile, and the worst, for `acbad161` under the whole load.

| | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing in our program, % of the cores | 17, 29, 30 | 25, 27, 31 | 22, 24, 27 | 19, 21, 23 |
| Sending: the tunnels, interrupts and everything else | 32, 41, 65 | 41, 44, 46 | 43, 48, 49 | 38, 44, 46 |
| Taken by the host | 5, 25, 30 | 6, 24, 47 | 8, 18, 39 | 5, 19, 40 |
| Idle | 37, 25, 10 | 28, 21, 17 | 26, 20, 15 | 36, 29, 21 |
| The disk has work, % of the time | 12, 17, 25 | | 27, 34, 40 | |
| Our threads that are waiting for a core | 0.8, 2.1, 2.4 | 1.6, 1.8, 2.0 | 2.2, 3.0, 4.1 | 1.7, 2.3, 2.9 |
| MB/s carried | | 205, 130, 61 | | |
| The p99 of its small gets, ms | | | | 209, 315, 375 |

| The gateways' open streams were waiting for | Streams |
|---|---|
| Their clients, as most of the farm's do | 196,800 |
| Storage | 40,600 |
| The pacer | 28,000 |
| The CPU | 6,200 |
| The catalog | 2,700 |

| A step of a small operation: p50 and p99, ms | Alone | Beside bulk |
|---|---|---|
| A get, in its gateway | 5.2, 30 | 36, 140 |
| A read of the catalog | 3.4, 21 | 21, 91 |
| A read, inside a storage node | 0.1, 0.3 | 0.1, 3.8 |
| A put, in its gateway | 14, 53 | 58, 190 |
| A commit | 10, 32 | 31, 116 |
| A sync, inside a storage node | 0.4, 4.3 | 0.7, 8.7 |

## What it shows

- **The catalog is not the problem.** With a machine for each member and no bulk, small operations are within twice the limit. We had first blamed its batching. On six machines their tunnels were the likelier cause.
- **Transfers fail because we count our own waits against our peers.** Most were downloads that timed out, or uploads that heard from too few storage nodes. The trial excused those waits, and none failed.
- **Bulk waits for our pacer.** Twelve gateways each held over 1,500 downloads. Storage nodes answer in a fraction of a millisecond, so the wait for storage is one for the paced links to it.
- **Small operations wait for round trips, which bulk makes seven times as long.** A get lasts three and a half of them, since only 40% of the guesses of its chunk are right. The trial gained its bytes with a
  longer queue, and nearly four times the p99. No build has both, and the trial does not tell its patches apart.
- **The last machines were slower ones, and kept their share of the work.** The two slowest gateways lost over 40% of their CPU to their hosts. They had the median's 35 connections, and carried 61 and 63 MB/s.
- **Cores are the next limit.** A gateway sent 70% of what plain TCP did, with its machine 66% busy against 51%. That threads which wait for a core delay the tunnels is likely, and was not measured.

**Topic:** Testing and measuring. The table from which the next work on speed starts.
