# An eighth of the farm: what lengthens a round trip

**It is packets, and not our threads' priority.** We had guessed that the tunnels' threads wait for a core behind ours. The tunnel's own thread hardly waits, and the rest of its path waits as long whatever our priority.
[The question](../the-whole-farm.md#what-makes-a-round-trip-seven-times-as-long-beside-bulk) came first.

There were 33 virtual machines: 3 for one shard, 9 gateways, 13 storage nodes and 8 for 76 clients. Each had about the load that it has in the whole farm.
Plain TCP carried 3.3 GB/s, and 1.96 were offered. Every run carried that with no error. All figures are from single runs of `python3 -m bench.machines farm`.

## Priorities

In one run of `5c6c026e`, every thread of our servers and clients was given another priority each 20 s.

| Our threads | Small gets, ms: p50; p99 | A round trip between kernels | A gateway's threads that wait for a core | The tunnel's |
|---|---|---|---|---|
| As they are | 18; 88 | 4.4; 22 | 1.07 | 0.07 |
| The kernel's usual turns | 19; 78 | 4.0; 19 | 0.99 | 0.07 |
| Nice 10 | 19; 84 | 4.0; 16 | 0.96 | 0.07 |
| `SCHED_BATCH` | 17; 73 | 3.8; 23 | 0.89 | 0.07 |
| Short turns again | 18; 90 | 3.9; 21 | 1.06 | 0.08 |

None differs by more than the runs do. The tunnel already runs at nice -10. So does the virtual machine's own relay, through which it sends: 1.9 of that program's threads waited for a core, and still 1.7 with ours at nice 10. A round trip between programs was 1.3 ms longer than one between kernels, so little of it was the timing program's own wait.

## Packets

The tunnel is one thread on each machine, for both directions and all peers. On a gateway it used 72% of a core. A catalog member, which moves 4 MB/s in 8,900 packets a second, spent three quarters of a core outside our program.
So the tunnel and the kernel take about 80 microseconds for a packet that is nearly empty. A gateway handled 29,000 packets a second for 485 MB/s, which 8,000 full ones would carry.

| For 30 s each | Small gets: p50; p99 | Small puts | A gateway's packets a second | Right guesses | The servers' s/GB |
|---|---|---|---|---|---|
| `acbad161` | 21; 101 | 31; 112 | 29,900 | 32% | 9.4 |
| `5c6c026e` | 19; 80 | 30; 91 | 29,300 | 32% | 9.5 |
| ... with CUBIC in place of the machines' BBR | 18; 70 | 29; 81 | 30,100 | 22% | 9.1 |
| ... with `pace_bulk = false` | 21; 120 | 40; 154 | 23,600 | 23% | 8.8 |

With no bulk, gets took 5 to 7 ms, with a p99 of 17 to 33. The pacer's windows were over 1,100 blocks wide, and yet pacing added a quarter to the packets.

| One gateway's segments a second: paced; unpaced | Data out | Bare ACKs out | Data in | Bare ACKs in |
|---|---|---|---|---|
| 34 clients' connections | 5,675; 4,844 | 1,242; 693 | 4,165; 2,809 | 1,825; 1,689 |
| 13 bulk links | 5,716; 3,851 | 1,903; 1,424 | 6,419; 4,397 | 1,394; 948 |
| 13 lines to storage | 1,158; 772 | 286; 172 | 1,094; 762 | 121; 56 |
| The catalog | 914; 875 | 223; 201 | 827; 774 | 156; 154 |

## What an eighth does not show

Its round trip beside bulk was 6 ms, where the whole farm's is 17, and no gateway starved. So it ranks builds by their packets and their CPU, and cannot stand for the whole farm's p99.

**Topic:** Speed. On tunnels the cost is in packets, and priorities change nothing.
