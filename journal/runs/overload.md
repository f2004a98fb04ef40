# Benchmarks of overload

These runs give one gateway more work than it can do, a tenant that takes all it can, and all of the
farm's streams. [Credit and memory](../../docs/design/credit.md#overload) explains the rules that they test.
A cell lists every run. *Before* is the first version, and *after* is the present design. No answer
was wrong.

## More load than the cluster can carry

Work that does not fit waits in [fair queues](../one-fair-queue.md), and then at the
client for a free stream. Once a tenant's requests have waited for three seconds, its new ones are
refused as `Busy`, and the client libraries retry them.

| Offered | Before, MB/s | After, MB/s |
|---|---|---|
| About the capacity | 331, 278, 351 | 440, 404, 485 |
| Twice that | 273, 275, 270 | 453, 410, 454 |
| Four times | 247, 229, 242 | 464, 494, 509 |

At twice its capacity, the cluster moves 94% to 103% of what it does at its capacity. It moves more
still at four times, and against that peak the figures are 98%, 83% and 89%. So **the aim of 90% is
not met in every run.** Large transfers keep at least a third of the work, so small operations also
wait under overload. Large uploads alone, from 32 clients in place of 2, keep only 55% to 70% of
their speed.

## A greedy tenant

The greedy tenant has 32 clients, with every stream busy. A modest tenant has one client, which asks
for 73 MB/s of small and large gets and puts, and gets them in every case.

| The greedy one does | Before: modest small get p99, ms | ... greedy MB/s | After: modest small get p99, ms | ... greedy MB/s |
|---|---|---|---|---|
| Nothing | 5.7, 8.6, 9.7 | | 6.5, 10.0, 6.7 | |
| Small gets | 108, 150, 118 | 256, 211, 232 | 31, 32, 32 | 158, 235, 176 |
| Small puts | 297, 313, 270 | 51, 49, 59 | 55, 48, 31 | 20, 37, 40 |
| Bulk gets | 94, 129, 132 | 767, 683, 767 | 23, 21, 20 | 443, 727, 594 |
| Bulk puts | 330, 225, 76 | 92, 69, 80 | 21, 21, 18 | 55, 100, 60 |
| All, on 16,384 streams | 2,851, 1,475, 1,819 | 89, 102, 94 | **30, 34, 33** | 186, 239, 225 |

The aim is that the modest tenant's p99 stays within five times what it is alone. That is met in 14
of the 15 runs, and missed at 8.5 times beside small puts. The price is idle time: a greedy tenant
with one kind of operation gets about a quarter less than it did before.

## The whole farm on one gateway

A stream that waits for its client [costs 4 KiB](../parked-streams.md), so one gateway of
4 GiB has room for every stream of the farm. **It admits them all, but it kept up with them in only
one of three runs.** The workload, `farm-full`, has the farm's streams at a lower speed. Its
*control* has only the small operations.

| | |
|---|---|
| Streams open at once | 293,976, 293,797, 292,994 |
| Errors | 0 |
| The gateway's resident and socket memory, MiB | 1,654, 1,150, 1,074 |
| The gateway's busy cores | 9.0, 9.7, 7.5 |
| Share of its bytes that the worst kind of operation moved, % | 0.3, 4.6, 99.5 |
| Small get p99 (the control's), ms | 258 (5.1), 39 (4.7), 10.4 (5.1) |
| Small put p99 (the control's), ms | 285 (6.2), 38 (5.5), 12.6 (6.6) |

The host took more than twice as much time from the machine in the first two runs as in the third.
Of [twelve earlier runs](../threads-for-a-full-gateway.md) with 8 to 20 threads, eleven
kept up. A gateway that has far too few cores for so many streams keeps them open, but small
operations then wait for seconds.

## Method

The first two tables are from `python3 -m bench.compare drill overload` and `drill greedy`. All
servers shared four cores of a virtual machine, and had their disks in memory. Commits `01ce931` and
`500b2b4` ran in turn, for 5 s a figure, the latter without link-time optimisation. The machine's
speed drifted by a quarter from minute to minute.

The last table is of `9f09342`, on a virtual machine with 32 cores, of which the servers had 20. The
gateway had 16 threads, the disks were in memory, and the load average was 24 to 26.

    python3 -m bench.compare measure farm-full --gateways 1 --gateway-memory 4GiB --scratch /dev/shm --client-cores 12 -- --duration 12s
