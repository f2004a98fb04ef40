# The pacer on sixteen machines whose gateways have narrow links

Where a link is the ceiling, the pacer sees its queue. At 95% of the ceiling, the p99 of gets was 89 ms against the old build's 1,581, with 95% of its bytes. That is 3.2 times the control, where the target is 3.
Where the tunnels' CPU is the ceiling, it halved the p99 and kept 88% of the bytes. Each is a single run.

## The question

Does the pacer keep a real network's queue short at 95% of its ceiling, when that queue is a link's?

In [the earlier trials](the-reserve-on-sixteen-machines.md) the ceiling was the CPU of the tunnels that join the machines, and it moved with the CPU that
the hosts stole. A farm's ceiling is a link. So here each gateway's link is held to 1 Gbit/s, below what its tunnel can carry. The noise, the separate clocks and
the separate cores remain, which one machine cannot give. The same loads also run with no such limit, since the released pacer has not met that either.

## The runs

The machines and loads are those of [the first run](sixteen-machines.md). Each row is one run of 12 or 15 s, and each table had new machines. `old` is `5bd4df9f`, and times are in ms.
The hosts stole up to 64% of a machine's CPU, even with no bulk, so compare a row only with its own build's control.

**`fb6e23aa`, on links of 1 Gbit/s.** Plain TCP carried 183 MB/s down, beside 73 up. The control's p99 was already 74 ms, and little can be concluded.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-new | 0 | 22; 22 | 100% (small-get) | 14.7; 74.8; 146.4 | 27.6; 90.1; 206.8 | 0 | 0; 0 | 3.7; 29.1 | 30.3 | 64%; 52% |
| 01-old | 0 | 22; 22 | 100% (small-get) | 15.9; 73.7; 144.4 | 29.8; 90.6; 158.7 | 0 | 0; 0 | 3.4; 23.7 | 28.5 | 71%; 56% |
| 00-new | 70 | 182; 181 | 94% (slow-put) | 46.6; 200.7; 372.7 | 54.8; 225.3; 358.4 | 0 | 0; 0 | 14.9; 84.5 | 33.9 | 82%; 64% |
| 01-old | 70 | 182; 182 | 97% (slow-put) | 53.5; 210.9; 446.5 | 68.1; 228.4; 309.2 | 0 | 0; 0 | 11.1; 62.3 | 31.1 | 68%; 43% |
| 00-new | 95 | 204; 209 | 71% (range) | 66.0; 288.8; 553.0 | 72.7; 321.5; 485.4 | 0 | 0; 0 | 22.8; 105.5 | 35.4 | 84%; 64% |
| 01-old | 95 | 236; 235 | 91% (slow-put) | 142.3; 430.1; 757.8 | 161.8; 438.3; 852.0 | 0 | 0; 0 | 35.0; 1001.3 | 14.1 | 61%; 45% |

**A trial with turns of four packets or more, on links of 1 Gbit/s.** Plain TCP carried 204 and 82 MB/s. The trial had no link-time optimisation. `A` lets the reserve grow, `B` does not, and `C` has other bounds for the noise.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-A | 0 | 22; 21 | 100% (small-get) | 12.5; 33.5; 58.4 | 21.5; 51.5; 76.8 | 0 | 0; 0 | 2.9; 13.7 | 23.4 | 57%; 32% |
| 01-B | 0 | 22; 22 | 100% (small-put) | 8.1; 28.0; 66.0 | 16.2; 41.5; 86.5 | 0 | 0; 0 | 2.0; 12.7 | 8.7 | 40%; 30% |
| 02-C | 0 | 22; 21 | 100% (small-get) | 23.7; 91.1; 148.5 | 45.8; 120.8; 225.3 | 0 | 0; 0 | 3.3; 38.9 | 25.5 | 77%; 52% |
| 03-old | 0 | 22; 21 | 100% (small-get) | 12.5; 57.9; 110.1 | 23.6; 73.7; 103.9 | 0 | 0; 0 | 4.4; 32.1 | 7.4 | 69%; 50% |
| 00-A | 95 | 244; 245 | 71% (slow-put) | 71.7; 163.8; 231.4 | 80.4; 182.3; 268.3 | 0 | 0; 0 | 22.5; 66.0 | 19.4 | 63%; 33% |
| 01-B | 95 | 238; 240 | 76% (slow-put) | 43.3; 89.1; 155.6 | 52.2; 98.8; 165.9 | 0 | 0; 0 | 12.3; 25.3 | 13.0 | 72%; 38% |
| 02-C | 95 | 249; 248 | 67% (slow-put) | 51.2; 106.0; 230.4 | 62.5; 113.7; 178.2 | 0 | 0; 0 | 17.2; 49.1 | 6.2 | 73%; 50% |
| 03-old | 95 | 250; 250 | 74% (slow-put) | 456.7; 1581.1; 3211.3 | 458.8; 1703.9; 3293.2 | 0 | 0; 1 | 58.4; 1001.9 | 14.4 | 61%; 41% |

**The same trial with no limit on the links, flat out.** Plain TCP carried 470 and 188 MB/s just before, which is less than either build then did. So the ceiling moved by a quarter within minutes.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-A | flat | 685; 716 | 79% (slow-put) | 104.4; 327.7; 741.4 | 133.1; 346.1; 778.2 | 0 | 0; 0 | 31.0; 1001.5 | 24.0 | 85%; 50% |
| 01-B | flat | 714; 727 | 83% (slow-put) | 74.8; 163.8; 309.2 | 87.0; 175.1; 309.2 | 0 | 0; 0 | 20.6; 62.7 | 22.1 | 80%; 43% |
| 02-old | flat | 807; 810 | 88% (slow-put) | 106.0; 323.6; 741.4 | 133.1; 346.1; 581.6 | 0 | 0; 0 | 27.7; 1001.4 | 24.0 | 78%; 36% |
| 03-C | flat | 812; 815 | 84% (slow-put) | 90.6; 278.5; 565.2 | 105.0; 274.4; 440.3 | 0 | 0; 0 | 28.2; 1001.4 | 10.8 | 86%; 57% |

`B` was best in both, and `d833ab1e` took it up. That commit itself did not run on sixteen machines.

**Topic:** Testing and measuring. Where a link is the ceiling, pacing holds on separate machines.
