# Four builds on the whole farm

**The queue is in each gateway's own tunnel, and the offered load is about all that a gateway's machine can carry.** Holding the storage links for that queue made more packets, and carried less.

The question was whether the changes that an [eighth](an-eighth-of-the-farm.md) had ranked give both the bytes and the p99 at full size, which an eighth cannot show.
There were 256 virtual machines: 24 for eight shards, 70 gateways, 102 storage nodes and 60 for the clients. Plain TCP carried 20.6 GB/s, and 15.4 were offered.
The trial build had the new pacer in its first form, the savings of packets, the clients' new choice of gateways and the shorter paths of small operations. It had no LTO, which `acbad161` had.
These are single runs of 25 to 35 s, in this order but for `acbad161`, which ran third.

| | GB/s | The least share of a class | Small gets, ms: p50; p99 | Small puts | A round trip between kernels | A gateway's packets a second | The servers' s/GB |
|---|---|---|---|---|---|---|---|
| `acbad161` | 13.0 | 59% | 58; 205 | 79; 216 | 13; 48 | 29,900 | 11.7 |
| The trial | 14.2 | 85% | 115; 428 | 130; 430 | 28; 130 | 27,600 | 11.7 |
| ... with storage links unpaced | 15.3 | 97% | 83; 405 | 105; 412 | 21; 117 | 24,300 | 9.8 |
| ... and allowing half the queue | 15.0 | 89% | 77; 332 | 95; 330 | 21; 132 | 24,600 | 10.3 |

Four downloads failed with `acbad161`, and nothing with the others. With no bulk, gets took 6 to 7 ms, with a p99 of 21 to 45.

## What it showed

- **The gateway is the place.** A round trip from it to an idle catalog member was as long as one to storage.
- **It is a wall.** Below 14 GB/s the trial's round trip was 5 to 11 ms. At the crests of 15.7 it was 30 to 40. The load's uploads all begin together, and so come in waves of 25 s.
  For a few seconds after every connection was dropped, the trial carried 13.4 GB/s, which is more than `acbad161` did, and gets took 41 ms with a p99 of 190.
- **Holding storage links feeds the queue.** There were 119,000 appends a second in place of 75,000, and 3,500 more packets on each gateway. We had expected it to smooth the stripes, which it does, at too high a price.
- **The allowance matters less than we had thought.** Halving it took a fifth off the p99, and cost the uploads a tenth.

## The machines, with storage links unpaced

A cell has the median machine, the 90th percentile and the worst.

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 14; 32; 36 | 27; 29; 32 | 20; 25; 29 | 21; 24; 27 |
| ... of which in the kernel, % | 42; 49; 51 | 32; 34; 39 | 52; 56; 58 | 34; 36; 37 |
| Sending: tunnels, interrupts and all else, % | 25; 36; 67 | 41; 43; 44 | 37; 43; 46 | 39; 42; 46 |
| Stolen by the host, % | 3; 29; 45 | 3; 10; 49 | 4; 14; 36 | 3; 16; 55 |
| Idle, % | 41; 26; 13 | 28; 22; 16 | 36; 23; 16 | 36; 27; 11 |
| The disk has work, % of the time | 13; 19; 33 | 0.1; 0.2; 0.6 | 17; 28; 31 | 0.1; 0.1; 0.6 |
| Our threads that wait for a core | 0.6; 1.5; 2.4 | 1.4; 1.7; 1.9 | 1.1; 2.3; 3.5 | 1.7; 2.7; 3.7 |
| ... and another program's | 0.6; 1.9; 5.7 | 5.2; 5.9; 7.3 | 1.1; 2.3; 4.3 | 1.2; 2.0; 4.1 |
| Our wake-ups, thousands a second | 5.9; 11.9; 13.4 | 3.4; 4.3; 5.0 | 6.4; 8.3; 11.4 | 12.2; 13.9; 14.4 |
| Packets in and out, thousands a second | 9; 17; 23 | 24; 32; 34 | 9.1; 10.2; 14.4 | 11.5; 11.7; 11.9 |
| Our cores, in all | 13 | 75 | 62 | 52 |

Gateways carried 15282 MB/s: 215; 150; 97 each.
That goes with their stolen CPU by -0.58.
The servers used 9.8 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 82.9; 405.5 (each machine's p99: 346; 451; 1196) |
| `small-put`, at its client | 105.0; 411.6 (each machine's p99: 360; 469; 971) |
| A small get, in its gateway | 44.5; 242.7 |
| ... a read of the catalog | 31.7; 204.2 |
| ... any read, in a storage node | 0.1; 2.0 |
| A small put, in its gateway | 67.2; 252.5 |
| ... any sync, in a storage node | 0.6; 6.0 |
| ... a commit | 37.7; 218.6 |
| ... a sync, in a catalog member | 0.4; 5.6 |
| A plain round trip to catalog, between programs | 22.6; 114.8 |
| A plain round trip to catalog, between kernels | 20.5; 104.9 |
| A plain round trip to storage, between programs | 24.0; 130.2 |
| A plain round trip to storage, between kernels | 20.9; 128.3 |

**Topic:** Speed. At full size a gateway's tunnel is the wall, and paced storage links make it worse.
