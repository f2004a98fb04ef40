# The pacer and the hedges on sixteen machines

On a real network the pacer kept small operations quick, but let through only a fifth to a quarter of the bulk. So it is off by default.
A slow disk at the catalog's leader is now hardly felt. A gateway's slow link is felt more than before.

## The question

Does the pacer see a real network's queue, and do hedges and hand-overs work where each node has its own cores and disk?

One machine cannot say. Its narrow links are `tc` queues, all its nodes share one clock and one disk, and busy cores delay all of them
together. Sixteen machines of four cores are the fewest that give each role its own: three members of one shard, three gateways, six storage
nodes and four clients. `bench/machines` has the schedule. It runs `5bd4df9f` and the new build in turn, with no bulk, at 70% and 95% of what
plain TCP carries, and flat out. A second run slows each member's disk in turn, and then a gateway's link.

## Loads

The new build is `99943090`, in which the pacer was always on. Both are `make build`. The machines were virtual, and joined by tunnels that run on their own
cores. Plain TCP carried 743 MB/s down beside 298 up, so 70% is 729 MB/s in all, and 95% is 989. Each load was measured for 15 s. Times are in ms,
and the shares of CPU are those of the worst machine. Two of the three pairs ran, since they agreed.

| Turn | Load | Delivered, MB/s | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|
| 00-old | 0 | 22 | 6.0; 11.1; 20.1 | 12.5; 18.9; 28.9 | 0 | 0; 0 | 2.0; 3.8 | 3.2 | 29%; 4% |
| 01-new | 0 | 22 | 6.0; 13.7; 30.1 | 12.7; 21.2; 30.8 | 0 | 0; 0 | 2.1; 6.3 | 3.4 | 29%; 8% |
| 02-old | 0 | 22 | 5.2; 10.5; 20.4 | 12.5; 19.5; 23.8 | 0 | 0; 0 | 1.9; 4.5 | 3.2 | 29%; 9% |
| 03-new | 0 | 22 | 4.9; 9.6; 21.9 | 11.9; 18.3; 26.2 | 0 | 0; 0 | 1.7; 3.2 | 2.4 | 30%; 3% |
| 00-old | 70 | 735 | 36.9; 122.9; 307.2 | 45.6; 124.9; 241.7 | 0 | 0; 0 | 11.2; 46.7 | 4.1 | 72%; 34% |
| 01-new | 70 | 176 | 8.9; 26.5; 63.5 | 18.2; 36.6; 64.8 | 0 | 0; 0 | 3.0; 14.0 | 4.0 | 71%; 41% |
| 02-old | 70 | 728 | 50.7; 192.5; 569.3 | 64.3; 212.0; 536.6 | 0 | 0; 0 | 12.1; 48.6 | 13.7 | 79%; 29% |
| 03-new | 70 | 186 | 8.4; 17.0; 36.9 | 16.5; 26.1; 36.4 | 0 | 0; 0 | 2.7; 6.1 | 3.4 | 59%; 13% |
| 00-old | 95 | 843 | 149.5; 360.4; 622.6 | 163.8; 350.2; 688.1 | 0 | 0; 0 | 35.2; 103.8 | 5.8 | 80%; 8% |
| 01-new | 95 | 163 | 8.6; 20.7; 37.4 | 16.4; 29.4; 44.0 | 0 | 0; 0 | 2.7; 9.2 | 4.0 | 63%; 31% |
| 02-old | 95 | 838 | 159.7; 393.2; 917.5 | 187.4; 428.0; 708.6 | 0 | 0; 0 | 33.0; 1001.3 | 8.5 | 82%; 39% |
| 03-new | 95 | 198 | 7.8; 16.1; 57.1 | 16.9; 27.9; 68.1 | 0 | 0; 0 | 2.6; 6.0 | 6.0 | 59%; 11% |
| 00-old | flat | 795 | 128.0; 323.6; 901.1 | 138.2; 331.8; 921.6 | 0 | 0; 0 | 30.9; 82.0 | 9.2 | 79%; 15% |
| 02-old | flat | 833 | 145.4; 354.3; 839.7 | 165.9; 366.6; 778.2 | 0 | 0; 0 | 31.7; 112.2 | 8.3 | 82%; 46% |

The new build's two flat runs are left out of the table, because the script killed their servers 11 s in. The earlier loads had each taken 10 s more to give up
their unfinished bulk, which the schedule did not allow for, and now does. Until then it delivered about 150 MB/s, and the median get took 10 ms.

**The pacer takes jitter for a queue.** On this path it aims at a queue of about 0.4 ms. With no bulk at all, a plain round trip has a median of 2 ms and a p99 of
3 to 6. So probably no window is small enough to reach the target, and all shrink. That is reasoned from the figures, and was not traced. On one machine, with `tc` queues, the
same controller filled 86 to 95% of a link.

The p99 is 1.5 to 1.9 times that with no bulk, against 11 to 37 times for the old build. But at a quarter of the load that shows little: the old build's p99 is
26 ms at 206 MB/s, as below.

What to try next: measure the path's own noise during the pauses, and add it to the target; or stop narrowing a window once that no longer shortens the delay. Give the model
of links in `crates/wire/tests/machine/pace` jitter first, so that it shows this failure.

## Faults

One run of each build, of 42 s, at 20% of the ceiling. Each member's disk in turn was held to 20 operations a second for 6 s, and then one gateway's link to 10 Mbit/s.

| Turn | Load | Delivered, MB/s | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|
| 00-old | 20 | 206 | 6.8; 25.9; 366.6 | 15.4; 888.8; 1155.1 | 0 | 1; 26 | 2.6; 13.4 | 388.9 | 47%; 7% |
| 01-new | 20 | 133 | 10.0; 72.2; 1245.2 | 18.8; 81.9; 745.5 | 0 | 0; 26 | 3.0; 8.1 | 484.0 | 65%; 30% |

| The worst wait, ms; the target is 250 | Old: get; put | New: get; put |
|---|---|---|
| While the members' disks were slow | 128; **1,155** | 191; 144 |
| While the gateway's link was slow, and just after | **367**; 224 | **1,245; 745** |

The new leader kept its lead beside a slow disk, since a write now waits for any majority. Why the slow link cost more is not known. The pacer was on and delivered only 133 of
208 MB/s, and one machine had 30% of its CPU stolen. That scene needs another run, with the pacer off.

**Topic:** Testing and measuring. The pacer took a real network's jitter for a queue.
