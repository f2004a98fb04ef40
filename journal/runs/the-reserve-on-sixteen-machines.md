# Four trials of the pacer's reserve on sixteen machines

With the bounded reserve, bulk kept 84 to 97% of its unpaced rate flat out, where it had kept a quarter. At 70% of the ceiling it kept 95% or more, and the p99 of gets
was a sixth to two thirds of the old build's. At 95% and flat out, the p99 is no better, and can be worse. [The decision](../pacing-on-noisy-networks.md) says what each round taught.

## The question

How much queue does a real, noisy network need to stay busy, and does the pacer find that? One machine's `tc` queues have a hard knee, and cannot say.

The machines and loads are those of [the first run](sixteen-machines.md). Each row is one run, on hosts that lost up to 60% of their CPU to others, so a p99 can be
off by a factor of three. Times are in ms. `old` is `5bd4df9f`, and `off` is the trial's build with no pacing. The gateways logged their delays and windows twice a second.

## The reserve alone

The number is `GROWTH`. Plain TCP carried 607 MB/s down, beside 243 up.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-g70 | 70 | 367; 426 | 54% (slow-put) | 26.5; 173.1; 395.3 | 32.0; 176.1; 403.5 | 0 | 0; 2 | 7.9; 196.1 | 65.1 | 88%; 60% |
| 01-old | 70 | 572; 572 | 81% (slow-put) | 33.0; 342.0; 1327.1 | 47.1; 380.9; 958.5 | 0 | 0; 0 | 11.8; 134.2 | 17.2 | 83%; 44% |
| 02-g140 | 70 | 492; 488 | 96% (slow-put) | 18.3; 77.8; 147.5 | 28.5; 89.1; 170.0 | 0 | 0; 0 | 6.9; 38.2 | 8.7 | 72%; 43% |
| 03-g35 | 70 | 248; 298 | 37% (slow-put) | 23.4; 65.3; 196.6 | 33.8; 81.4; 201.7 | 0 | 0; 0 | 4.9; 22.1 | 20.3 | 72%; 52% |
| 00-g70 | flat | 387; 405 | 75% (slow-put) | 22.8; 536.6; 1196.0 | 31.4; 473.1; 888.8 | 0 | 0; 1 | 7.0; 174.3 | 38.4 | 88%; 59% |
| 01-old | flat | 667; 671 | 79% (slow-put) | 112.1; 516.1; 1597.4 | 133.1; 544.8; 2261.0 | 0 | 0; 0 | 36.4; 1001.4 | 15.8 | 83%; 37% |
| 02-g140 | flat | 613; 622 | 83% (slow-put) | 95.2; 315.4; 897.0 | 110.6; 309.2; 667.6 | 0 | 0; 0 | 22.7; 1000.6 | 42.7 | 81%; 60% |
| 03-g35 | flat | 182; 195 | 40% (slow-get) | 17.8; 53.8; 96.3 | 29.2; 66.0; 82.9 | 0 | 0; 0 | 4.1; 15.5 | 11.4 | 66%; 29% |

## With swings between the directions left out

`p3` has a `GROWTH` of 70. The reserve also shrinks faster beside a queue of over 20 ms. Plain TCP carried 717 and 287 MB/s.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-p3 | 70 | 293; 299 | 34% (range) | 10.6; 21.9; 58.9 | 19.5; 31.4; 60.9 | 0 | 0; 0 | 3.7; 8.6 | 3.5 | 66%; 11% |
| 01-off | 70 | 685; 728 | 80% (slow-put) | 123.9; 364.5; 729.1 | 137.2; 366.6; 622.6 | 0 | 0; 0 | 28.1; 1000.7 | 14.5 | 80%; 25% |
| 02-g140 | 70 | 698; 693 | 94% (slow-put) | 29.7; 120.8; 246.8 | 42.5; 123.4; 208.9 | 0 | 0; 0 | 8.8; 41.8 | 5.5 | 73%; 10% |
| 00-p3 | flat | 244; 259 | 39% (slow-get) | 10.2; 21.1; 47.1 | 18.7; 30.0; 63.2 | 0 | 0; 0 | 3.6; 9.2 | 4.1 | 64%; 9% |
| 01-off | flat | 822; 824 | 88% (slow-put) | 140.3; 337.9; 622.6 | 154.6; 327.7; 557.1 | 0 | 0; 0 | 34.1; 1001.4 | 6.9 | 78%; 16% |
| 02-g140 | flat | 734; 745 | 84% (slow-put) | 87.0; 237.6; 469.0 | 93.7; 225.3; 540.7 | 0 | 0; 0 | 23.4; 108.8 | 15.0 | 80%; 44% |

## Bounded by the noise

`GROWTH`, and the queue for each second of the empty round trip, are 120 and 6 in `A`, 120 and 14 in `B`, and 200 and 10 in `C`. Plain TCP carried 1,124 and 450 MB/s.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-B | 70 | 1073; 1065 | 96% (slow-put) | 22.5; 100.4; 489.5 | 28.7; 109.1; 342.0 | 0 | 0; 0 | 6.0; 32.5 | 7.4 | 71%; 41% |
| 01-old | 70 | 1091; 1085 | 97% (slow-put) | 19.3; 589.8; 2867.2 | 30.5; 704.5; 3211.3 | 0 | 0; 0 | 5.3; 59.5 | 22.3 | 78%; 60% |
| 02-A | 70 | 1039; 1025 | 95% (slow-put) | 36.6; 194.6; 495.6 | 44.0; 220.2; 466.9 | 0 | 0; 0 | 9.8; 85.2 | 7.1 | 86%; 59% |
| 03-C | 70 | 1055; 1044 | 96% (slow-put) | 29.8; 362.5; 1187.8 | 39.2; 370.7; 880.6 | 0 | 0; 0 | 7.0; 112.9 | 9.6 | 87%; 60% |
| 00-B | flat | 1179; 1187 | 84% (slow-put) | 57.3; 251.9; 843.8 | 69.1; 272.4; 602.1 | 0 | 0; 0 | 14.5; 1000.5 | 15.5 | 79%; 44% |
| 01-old | flat | 1303; 1306 | 93% (slow-put) | 56.3; 223.2; 684.0 | 74.8; 224.3; 585.7 | 0 | 0; 0 | 16.4; 1001.7 | 8.4 | 79%; 47% |
| 02-A | flat | 1270; 1274 | 85% (slow-put) | 68.1; 327.7; 634.9 | 85.5; 337.9; 622.6 | 0 | 0; 0 | 17.7; 1001.3 | 8.8 | 85%; 60% |
| 03-C | flat | 1100; 1117 | 82% (slow-put) | 80.9; 516.1; 1097.7 | 94.2; 540.7; 1065.0 | 0 | 0; 0 | 18.4; 1002.7 | 13.7 | 86%; 63% |

## The first build with pacing on by default

This is `05d994d3`, on machines of eight cores. It still had the fault by which an upload's window could only shrink, which may be why slow puts got so little at 95%. That was not run again.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-new | 0 | 22; 21 | 100% (small-get) | 8.6; 29.8; 122.9 | 20.0; 46.6; 124.9 | 0 | 0; 0 | 2.6; 10.6 | 8.5 | 19%; 11% |
| 01-old | 0 | 22; 21 | 100% (small-get) | 8.1; 17.2; 34.3 | 15.9; 28.3; 37.4 | 0 | 0; 0 | 2.4; 7.2 | 7.5 | 28%; 20% |
| 00-new | 70 | 882; 883 | 85% (slow-put) | 36.4; 164.9; 270.3 | 51.5; 181.2; 331.8 | 0 | 0; 0 | 12.8; 69.8 | 9.9 | 56%; 38% |
| 01-old | 70 | 869; 857 | 86% (slow-put) | 55.8; 323.6; 1056.8 | 71.2; 356.4; 561.2 | 0 | 0; 0 | 21.3; 123.4 | 10.2 | 56%; 34% |
| 00-new | 95 | 835; 931 | 38% (slow-put) | 85.0; 321.5; 1982.5 | 109.1; 366.6; 1114.1 | 0 | 0; 0 | 20.3; 1001.1 | 14.9 | 66%; 43% |
| 01-old | 95 | 922; 912 | 60% (slow-put) | 96.3; 286.7; 421.9 | 114.7; 307.2; 440.3 | 0 | 0; 0 | 25.6; 109.5 | 4.5 | 59%; 35% |

With each member's disk slowed in turn, and then a gateway's link. In the worst second, the p99 of puts was 182 ms against the old build's 1,401 beside the slow disks, and 145 against 194 beside the slow link.

| Turn | Load | MB/s: at clients; at gateways | Least share of a class | Gets: p50; p99; worst | Puts: p50; p99; worst | Errors | Elections; links down | Plain round trip: p50; p99 | Plain sync: p99 | Busiest; stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 00-new | 20 | 257; 257 | 97% (slow-put) | 10.1; 80.9; 423.9 | 17.0; 92.7; 327.7 | 0 | 0; 16 | 2.6; 36.3 | 490.8 | 51%; 37% |
| 01-old | 20 | 256; 257 | 97% (slow-put) | 9.5; 36.4; 397.3 | 17.5; 909.3; 1400.8 | 0 | 1; 24 | 2.7; 17.9 | 391.3 | 29%; 18% |

**Topic:** Testing and measuring. On a network of tunnels, delay varies as much as its mean at every load.
