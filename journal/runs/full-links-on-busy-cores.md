# Full links, timed on busy cores

Busy cores made the pacer look up to 25 times worse than [it is on quiet ones](../../docs/benchmarks/congested.md). They also hid a fault: with enough CPU, 2,400
connections that all begin flat out keep the queue full. Release builds from before and after the reserve had a p99 of 3.5 to 5.6 s there, on twelve cores, and
0.7 s in a run of 20 s. So it is probably credit that was given before the queue was found, which takes that long to spend. [That guess was wrong](../telling-clients-of-the-wait.md).

## Before the reserve

| Scene, with bulk flat out | p99 of gets, ms: TCP alone; paced | p99 of a plain round trip | Link used |
|---|---|---|---|
| `gateway:flat` | 1,212; 35 | 196; 6.8 | 98; 92% |
| `gateway:flat:s3:x0.5` | 1,032; 43 | 214; 15 | 99; 92% |
| `storage:flat:x0.4` | 1,114; 136 | 207; 31 | 84; 88% |
| `far:flat`, 80 ms away | 1,270; 160 | 368; 152 | 92; 86% |
| `rack:flat:many`, 2,400 connections | 8,716; 113 | 207; 8.5 | 99; 90% |
| `rack:flat:rival` | 557; 131 | 206; 88 | Ours: 71; 37% |
| `client:flat` | not run; 11 | not run; 6.2 | not run; 94% |

These are from before the pacer had a [reserve against noise](../../docs/design/pacing.md#how-long-the-delay-may-be). They are single runs of 5 to 11 s, of debug builds, with the whole cluster and its clients on six cores of a busy machine. With no bulk the first scene's p99 was 4.5 ms.
Most of what remains is a wait for those cores. The target is three times the p99 with no bulk, with 90% of the link, and these runs do not show that.

## With the reserve, on overloaded cores

These are single runs of 8 s of a release build, on six cores that dozens of other busy threads shared. The reserve
grows beside such stalls, so the queues are longer than above. With no bulk, the p99 of gets was 8 ms. No run had an error or an election.

| Scene | p99 of gets; of puts, ms | p99 of a plain round trip | Link used | Coded |
|---|---|---|---|---|
| `gateway:70` | 46; 60 | 17 | 63% | 90% |
| `gateway:95` | 121; 173 | 27 | 87% | 93% |
| `gateway:flat` | 385; 381 | 84 | 86% | 98% |
| `gateway:flat:shallow` | 565; 602 | 8 | 94% | 94% |
| `rack:flat` | 71; 101 | 23 | 95% | 96% |
| `client:flat` | 27; 82 | 13 | 94% | 97% |
| `storage:flat` | 210; 305 | 60 | 88% | 98% |
| `far:flat` | 151; 159 | 140 | 93% | 96% |
| `rack:flat:many` | 7,766; 7,373 | 200 | 82% | 78% |

None meets the target. Whether the last row is due to the cores or to the pacer is not known. On sixteen virtual machines, [bulk kept 84 to 97% of its rate](the-reserve-on-sixteen-machines.md).

**Topic:** Testing and measuring.
