# The first version's runs at scale were too slow, and left puts unanswered

We ran the first version's whole farm once, on 137 machines. It gave no wrong answer, but it
delivered only 2.7 GB/s in full, and under faults 3.7% of its calls got no answer in time. That was
one of the reasons for [leaving etcd](../catalog-on-raft.md). This entry keeps every figure of those
runs, as they were written up at the time.

**Status:** measured in the first version, and replaced by [the large run](../the-large-run.md).
[Another entry](../separate-machines.md) says why these machines were chosen.

## On separate machines

The whole farm ran on 137 machines, once. **Growth and balance met their aims. Bytes fell short, at
27% of the network's ceiling delivered in full. Under faults there was no wrong answer, but too many
puts got none in time.** The causes that we found are fixed, but only nine machines could be had
afterwards, and there the check still just fails.

The machines were virtual, with AMD EPYC cores and 4 GiB for each. Their network is a tunnel that
runs on their own cores, and their hosts took up to half of their time. Its round trip, measured
beside each run, is part of every wait below. Figures are single runs of 8 to 15 s unless it says
otherwise.

### The whole farm

`farm-cluster.toml` as written: 600 clients, 2,400 connections, 307,200 slots and 26,400 small
operations a second on Zipf names. `--scale` lowers only the bytes of the other classes. Clients had
64 MiB each. The build was `9a209a8`, and every node had a machine to itself:

| | Gateways | Storage nodes | Catalog members | Client machines | Keeper |
|---|---|---|---|---|---|
| Machines (cores each) | 40 (3) | 60 (2) | 12 (3), in 4 shards | 24 (2) | 1 (4) |

Of the workload's bytes 29% are written and 71% read, so for each client byte a gateway sends 1.58
and receives 1, and the disks write 0.87. Plain TCP in that pattern, on all machines at once,
carried **9.7 GB/s** of client bytes. The disks wrote 35 GB/s, which would allow 41. So the aim is
70% of the network's ceiling, or 6.8 GB/s, and not 15.

| `--scale` | GB/s (of the ceiling) | Streams open | Least class delivered | Get; put p99, ms | Network p50, ms | Busiest over the mean: connections; disk writes |
|---|---|---|---|---|---|---|
| Small operations alone | 0.41 | | 97% | 58; 1,860 | 2 | 1.10; **1.40** |
| 0.15 | **2.66 (27%)** | 281,131 | **99%** | 127; 1,393 | 6 | 1.14; 1.19 |
| 0.25 | 4.18 (43%) | 284,888 | 96% | 322; 5,046 | 15 | 1.20; 1.21 |
| 0.45 | 6.58 (68%) | 295,588 | 71% | 11,338; 13,500 | 85 | 1.14; 1.17 |

No operation failed. **The aim of 70% is missed,** for two reasons:

- **Puts to popular names** were the least class in every row. At `--scale 0.25` all other classes
  were delivered to 99% or more. [Below](#faults-on-the-whole-farm), they collapsed.
- **The machines were full** at 0.45: 87% to 96% busy, the catalog's aside. Of the servers' 276
  cores, Keelhaul used 79 and the tunnels' own processes 44. The hosts took about a fifth, and we
  did not account for the rest.

With more cores for each link the share is higher. A tenth of the farm, on twelve machines of 8
cores and an older build, delivered 1,090 MB/s in full, which was 87% of its ceiling.

Writes are steered away from a storage node that is slow, so the idlest wrote a quarter of the mean
at 0.15. Gateways had 74 to 93 connections on average where there was bulk, and not 60: a client
that leaves a gateway which seems slow keeps its uploads there. No gateway's resident memory passed
306 MiB.

### From 10 to 40 gateways

A quarter of the same machines ran a quarter of the farm: 10 gateways, 15 storage nodes, one shard
and 150 clients. The closed loops use the farm's keys, with two or three streams on each connection.

![Client bytes a second on 10 and on 40 gateways](../plots/ten-and-forty-gateways.svg)

| Load | 10 gateways | 40 gateways | Growth |
|---|---|---|---|
| Plain TCP, GB/s | 2.62 | 9.71 | 3.7 |
| The farm at `--scale 0.45`, GB/s | 1.77 | 6.58 | **3.7** |
| Closed loop, gets and puts of 1 MB, GB/s | 2.36 | 8.67 | **3.7** |
| Closed loop, small operations on Zipf names, a second | 44,974 | 165,437 | **3.7** |
| ... of which puts | 2,203 | 4,858 | 2.2 |
| The same on uniform names | 44,739 | 185,248 | **4.1** |
| ... of which puts | 2,967 | 8,485 | 2.9 |

**The aim of 3.4 is met, but not by small puts alone.** The second row flatters a little, as the ten
were not quite saturated: they delivered 95% or more of each class. The ten were also less even,
with three slow storage nodes among fifteen, and their busiest disk wrote 1.26 to 1.9 times the
mean.

### Faults on the whole farm

The same cluster at `--scale 0.15`, for 84 s. A slow link has 200 Mbit/s, 20 ms and 1% loss, and a
slow disk 10 MiB/s and 200 operations a second. A power cut drops what was not synced.

![Small operations' p99 through the faults, on 137 machines](../plots/faults-on-the-farm.svg)

**The check failed.** In 4.2 million operations, with every key read back, there was no wrong
answer. But 3.7% of calls, all of them small puts, got no answer in time, and the checker allows
0.1%. P1.f asks that of reads, and the checker asks it of writes too. Puts began to fall behind
during the slow storage link and never recovered. [The journal](etcd-queued-writes.md#a-busy-shard)
has the causes.

### The same operations on nine machines, after the fixes

All 600 clients, 40 gateways, 4 shards and 26,400 small operations a second, with 293,000 streams
open. But thumbnails had a median of 2 KiB, `--scale` was 0.005 (170 MB/s in all), and there were 12
storage nodes. Seven machines of 8 cores held the servers, so each fault hit a seventh of the
gateways, most with two storage nodes and some with catalog members too. They were 73% busy, with a
round trip of 8 ms. Each run began about 10 s behind with its puts, as clients filled their
read-ahead.

| Build | Faults | Puts that timed out; were unfinished | Calls answered | Wrong answers |
|---|---|---|---|---|
| `9a209a8` | None, in 40 s. It did not catch up. | 4; 399 | not checked | not checked |
| `9c25767` | All below, in 130 s | 7,856; 83,063 | 98.1% | none in 5.2 million operations |
| `6003a7b` | The same | **0**; 8,177 | **99.85%** | none in 6.0 million operations |

![Small operations' p99 through the faults, on nine machines](../plots/faults-on-nine-machines.svg)

**The last run still fails the checker's 99.9%.** Its unfinished puts show only in the last 7 s: the
replacement came 6 s before the load ended, and these machines work off a backlog slowly. Every key
was read back before and after a power cut on all machines. Disks were nearly full by the end of
both runs with faults, and in the first some refused writes.

### Recovery from each fault

The worst second's p99 of small *gets*, and the time from the fault until that was under 250 ms
again. Puts were too far behind in the larger runs to time; on nine machines they took 35 s to get
back under 2 s after the partition. On nine machines, the leader was the one at the start, and may
have handed over since. The last column is an earlier run, at a twentieth of the load, with a
machine for each node. It counts puts too, and **passed the checker,** with every call answered.

| Fault | The whole farm, `9a209a8` | Nine machines, `6003a7b` | 3 gateways and 4 storage nodes |
|---|---|---|---|
| All connections dropped | 0.4 s; 5 s. All were back in 0.5 s. | 0.6 s; 3 s | 0.7 s; 1 s |
| A gateway's link slow | 1.5 s; 2 s | 0.3 s; 6 s, as it ended | 6.0 s; 5 s |
| A storage machine's disk slow | not felt, with another's link slow too | not felt | |
| A catalog leader's disk slow | not felt | | |
| Power cut on a catalog leader | 0.9 s; 2 s | 1.0 s; 1 s | 1.0 s; 1 s |
| Power cut on a storage machine | not felt | 0.8 s; 1 s | not felt |
| A gateway, a storage node and a member cut off | 0.9 s; 1 s, and 1.3 s again as it healed | **6.8 s;** over 12 s | 2.6 s; 3 s |
| A gateway's machine destroyed | not run | 3.0 s; 4 s | 1.4 s; 1 s |
| A storage machine replaced by an empty one | not run | **6.3 s;** the load ended first | not felt, with only its disk emptied |

### One slow part

A link was cut to 200 Mbit/s with 20 ms and 1% loss, or a disk to 10 MiB/s and 200 operations a
second, for 10 s. This is a small cluster on build 3335ab0, with a machine for each node:

![Small operations' p99 while each part in turn is slow](../plots/one-slow-part.svg)

Only a gateway and the catalog's leader matter. Clients now leave the one, and the other hands over.
[The journal](../separate-machines.md#which-slow-part-costs) has the attempts.

| Slow part | Worst second's p99, before | After |
|---|---|---|
| The leader's disk | 7.3 s, for as long as it lasted | 0.8 s; it handed over after 1.1 s |
| The leader's link | 2.6 s, for as long as it lasted | 1.2 s; it handed over after 1.3 s |
| A gateway's link | 10 s, for as long as it lasted | **6.0 s,** and over after 5 s |
| The link of a machine with a third of every role | 5.6 s | **4.8 s.** Most connections had left within a second, but one in ten took 5 s or stayed. |

## Hundreds of nodes on one machine

`python3 -m bench.compare.crowd`, release build: 500 storage nodes, 40 gateways, 4 shards and 2
keepers, 554 processes in all. The machine had 32 cores and 125 GiB, and other work kept its load
average near 270. So the times are pessimistic, and the CPU shares less so. The light load is 400
operations a second on 4 KiB objects, through every gateway.

| % of a core: median (most) | Idle | Light load | Memory |
|---|---|---|---|
| storage node | 0.08 (0.10) | 0.30 (0.53) | 4 MiB |
| gateway | 0.03 (0.03) | 2.3 (3.9) | 4 to 7 MiB |
| leading keeper | **3.5** | 4.3 | about 11 MiB |
| standby keeper | 0.1 | 0.1 | |
| member of the root shard | 3.3 (4.9) | 5.6 (9.6) | 74 to 79 MiB |
| other catalog member | 0.8 (1.0) | 3.4 (5.2) | 11 to 19 MiB |

The row for the leading keeper, and this paragraph, are of the second version. The leading keeper
[asks every storage node](../watching-storage-nodes.md) for its status once a second, so its cost grows
with the cluster. With 1,000 storage nodes and one gateway, at a load average of about 40, it idled
at 7 to 8% of a core, and each member of the root shard at 10 to 12%.

**A dead storage node** was down in the cluster map 2.4 to 2.8 s after SIGKILL, and 3.8 to 4.0 s
after SIGSTOP (four of each, over two runs). No operation failed. Twenty more storage nodes had
their share of groups 6 s and 18 s after the command.

**600 client processes,** with 4 connections each, started at once:

| Each is told of | Connections a gateway | Most / mean |
|---|---|---|
| one gateway | 60 on every one | 1.00 |
| all 40 | 60 to 80 | 1.16 |
| all 40, and chooses for itself (`discover = false`) | 39 to 78 | 1.30 (1.33 in another run) |

The second row has 2,759 connections, not 2,400. On so busy a machine some clients did not wait to
be assigned their gateways, and a connection that is replaced stays until its streams end. With over
64 gateways a client is told of only some at a time, and as it renews its connections the spread
drifts towards the third row.

## All 307,200 slots on one machine

`farm-full.toml` on eight gateways of 1 GiB, on a 32-core virtual machine of which the servers
had 24. One run of each, cut to 10 s. The baseline's was on an EPYC, and the others on a Xeon,
without link-time optimisation.

| | Baseline (`eff39bb`) | `76f2641` | The same, with its disks in memory |
|---|---|---|---|
| Streams open at once | 303,447 | 293,225 | 293,061 |
| Errors | 0 | 0 | 0 |
| Largest gateway, resident and socket memory | 431 MiB | 214 MiB | 218 MiB |
| Least class delivered | 16% | 99.5% | 99% |
| Small get p99 (the control's), ms | 13,500 (9.2) | 16.5 (1.8) | 6.9 (1.9) |
| Small put p99 (the control's), ms | 15,270 (19) | 118 (8.0) | 16.8 (3.7) |

**The aim of three times the control is missed,** at 9 and 15 times. The servers kept 18 of their 24
cores busy, and their one disk took 17,000 writes and 850 MB a second. Most of the wait is that
disk's, as the last column shows, though that misses too. These virtual disks also drop to about
500 MB/s after some gigabytes, which is less than the workload needs. In three earlier runs that
seems to have happened (we watched it in one), and puts had a p99 of 3 to 4 s.

## A filled catalog

Before the large run, the most that `keelhaul-fill` had given one member was 25 million records, its
share of 200 million on 8 shards. They took 2.1 GiB of disk, two minutes of CPU time, and 500 MB of
memory for each core.

## The sizing that we drew from these runs

**Everything in this section is extrapolated,** by 2.3 times in traffic from the most that was moved
(5.6 from what was delivered in full), from the figures above. It assumes the farm's mix.

| For 15 GB/s and a billion objects | Derived from | Machines |
|---|---|---|
| Gateways | 375 MB/s each; 5.7 CPU-s/GB is about 2 busy cores; 4.7 Gbit/s out | 40 of 4 to 8 cores, 4 GiB and 10 Gbit/s |
| Storage | 13 GB/s of copies, and about 1.1 times that in disk writes; up to 11 GB/s of reads; 5.3 CPU-s/GB | 100 disks of 500 MB/s, each with 2 cores and 10 Gbit/s |
| Their index | 50 bytes for each copy of a chunk | 1.5 GB of memory a disk, and more for objects of several chunks |
| Their space | Three times what is kept | The farm writes 380 TB a day, so this will usually set the number of disks |
| Catalog | [250 million objects a shard](../runs/catalog.md), in 2 GiB of memory and 24 GiB of disk a member; 20,000 overwrites a second, where the farm makes 8,000 in all | 4 shards: 20 members of 4 cores and 4 GiB |
| Keepers | | 2 of 4 cores |

For **ten times the traffic,** multiply gateways and disks by ten: 400 and 1,000. Its 110,000
commits a second need about ten shards.
