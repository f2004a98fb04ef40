# The farm at its full rate

**`69e8bd46` carried all 15.4 GB/s with no failure. Its p99 of small gets was 169 ms, which misses the target of three times the control, and its CPU misses too.**
[The question](../the-whole-farm.md#does-the-new-pacers-last-form-carry-the-bytes) came first.

There were 256 virtual machines: 24 for eight shards, 70 gateways, 102 storage nodes and 60 for the clients. The gateways' cache was off. Each figure is from one run of `python3 -m bench.machines farm`,
over the 25 s before every connection was dropped. The limit for bytes is what plain TCP carried. Those for waits are [the earlier ones](where-the-farms-time-goes.md).

| | The limit | `acbad161` | `69e8bd46` | Target |
|---|---|---|---|---|
| GB/s | 21.1 | 14.8 | 15.5 | 15 |
| The least share of a class | | 87% | 99% | 95% |
| Failed transfers | 0 | 0 | 0 | 0 |
| Chunks repaired or moved, a second | 0 | 38 | 0 | |
| Small gets alone, ms: p50; p99 | 6; 26 | 6.6; 47 | 5.8; 21 | |
| Small gets beside bulk | 6; 26 | 49; 205 | 26; **169** | 63 |
| Small puts beside bulk (alone, the p99 was 54 and 39) | 12; 36 | 69; 223 | 43; **185** | 118 |
| The worst second's p99 of gets after the drop | | 565 | 326 | 338 |
| MB/s of the slowest gateway; of the median | | 52; 220 | 47; 227 | |
| The p99 of gets at the worst client machine; at the median | | | 387; 141 | |
| The servers' CPU, s/GB | 3.0 | 10.5 | **9.3** | 6 |

The machines' time, and each step's wait, are in the tables of [`69e8bd46`](the-farm-at-its-full-rate/69e8bd46.md) and [`acbad161`](the-farm-at-its-full-rate/acbad161.md).
The drop's own second had a p99 of 279 ms, and the next 140. The 326 came 14 s later, as the resumed uploads crested together, and the run ended before that fell. With the drop counted in, slow gets had 87% of what they were offered.

## The runs differ by as much as the builds

| In the order of running | GB/s | Gets: p50; p99 | Appends a second | Reads | s/GB |
|---|---|---|---|---|---|
| `e5e093df`, which sends [more stripes with their seals](../bugs/piece-that-comes-with-its-seal-is-repaired.md) | 15.5 | 54; 256 | 75,000 | 129,000 | 9.6 |
| `acbad161` | 14.8 | 49; 205 | 110,000 | 123,000 | 10.5 |
| `e5e093df` with [whole cells](../patches/fewer-requests-for-cells.patch), and no LTO | 15.5 | 37; 208 | 68,000 | 105,000 | 10.0 |
| `69e8bd46` | 15.5 | 26; 169 | 100,000 | 126,000 | 9.3 |
| `69e8bd46`, offered 85% | 13.1 | 13; 67 | | | |

The first and fourth differ in one constant, and the first has fewer requests, yet the longer p99. The hosts probably grew quieter, and two machines lacked some links when the first began.
So **the bytes are shown, in three runs of three, and a better p99 at the full rate is not.** On [other hosts](trials-on-the-whole-farm.md), `acbad161` carried 13.0 GB/s with the same p99 of 205.
One run before these gave no report, since its servers stopped before its load had ended. Its gateways had carried 14.7 to 15.2 GB/s.

## What stands in the way

**A gateway's machine is nearly full at this rate.** It spends 40% of its cores on the tunnel, against 25% on our program, and 4.5 threads of the tunnel's relay wait for a core.
A plain round trip between kernels has a p99 of 77 ms there, and a get needs two. With 15% less load, gets have a p99 of 67 ms, which is 3.2 times the control.
A gateway still handles 29,000 packets a second, where 8,500 full ones would carry its bytes. Each exchange with storage costs a request, a partly empty packet and an ACK, and only 54% of guesses are right.
Whole cells take a fifth off the reads, for 143 KB of memory for each slow download. The slowest gateways were again those that lost most CPU to their hosts.

## The checker

`69e8bd46` ran four of the farm's clients on one machine of eight cores, with 5 gateways, 11 storage nodes and two shards. A gateway was killed, then a storage node, and then every connection was dropped.
The checker passed its 51,729 operations on 11,191 names, and every call was answered.

## One machine, in turns

`acbad161` and `e5e093df` ran alternately on 32 cores. The host kept them waiting for 7, 9 and 2% of their CPU time, and for **15**, 1 and 1%. So nothing follows from the new build's first run.

| | `acbad161` | `e5e093df` |
|---|---|---|
| `bench.congested`, p99 of gets in ms: `rack:flat` | 7.0, 6.6, 6.5 | 6.2, 5.8, 5.8 |
| ... `gateway:flat` | 12.0, 14.3, 13.3 | 9.5, 8.3, 8.5 |
| ... its MB/s | 84, 77, 75 | **72, 70, 72** |
| ... `storage:flat` | 43, 57, 26 | 12, 13, 13 |
| ... `rack:flat:many` | 8.8, 9.2, 9.1 | **109, 98,** 8.1 |
| `farm-mix`: p99 of gets | 4.0, 3.7, 10.3 | 3.9, 3.6, 3.9 |
| ... s/GB | 7.6, 7.4, 8.9 | 8.0, 7.7, 8.1 |
| `farm-peak`: p99 of gets | 5.0, 5.9, 6.1 | 5.4, 5.1, 5.0 |
| `small-get`, thousands a second | 53, 51, 72 | 37, 72, 71 |
| `small-put` | 20, 19, 25 | 17, 27, 25 |
| `thumbs`: its puts | 9.8, 6.9, 13.3 | 6.3, 11.9, 12.0 |
| `lone-get`, p50 in ms | 0.63, 0.81, 0.67 | 0.76, 0.51, 0.55 |
| `lone-put` | 1.9, 1.9, 1.6 | 2.3, 1.4, 1.7 |
| `bulk-get`, GB/s | 3.4, 4.0, 3.6 | 2.6, 3.7, 3.8 |
| `bulk-put` | 1.6, 2.0, 1.9 | 2.0, 2.3, 2.3 |
| `one-download` | 0.84, 0.95, 0.79 | 0.79, 0.91, 0.84 |

**With 2,400 connections the new pacer is worse:** in two runs of three it let a queue of over 20 ms stand, and one of those had a quiet host. That is open.
The small rows follow the host more than the build. Where both were quiet they are level, so the rate that small gets once lost has not been won back.

**Topic:** Speed. The whole farm's bytes are carried, and its p99 is held up by the gateways' tunnels.
