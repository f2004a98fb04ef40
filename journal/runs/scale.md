# The farm on hundreds of machines

This page reports how Keelhaul ran on hundreds of machines, and then [sizes a cluster](#sizing) for
the *farm*. That is the user it was designed for: 600 servers, each with 4 connections of 128
streams, which move 15 GB/s through 40 gateways.

**All of the farm's clients ran through twelve faults at 7.0 GB/s, and every one of their 8.4
million calls was answered correctly. The full 15 GB/s has not been shown,** because the machines'
network was full at about two thirds of that. Each load was run once.

| Aim | Measured | Verdict |
|---|---|---|
| [Throughput](#throughput) of 15 GB/s, or 90% of what plain TCP carries, with 95% of each kind of operation delivered | Applications moved 9.82 GB/s, or 95% of plain TCP's 10.4 GB/s, and each kind got 98% or more. But clients were still gathering uploads, so the cluster itself saw about 8.5 GB/s, or 82%. | **Not shown** for the cluster |
| [At 70% of that load,](#latency) the p99 of small operations at most doubles, or grows at most 1.5 times as much as the network's own | It grew 4.9 times, to 103 ms, and the network's grew 5.7 times. | Met, by the second rule only |
| Popular names are no slower than others | Their p99 was within 4% of the others'. | Met |
| [Through faults,](#faults) no guarantee is broken, and 99.99% of calls are answered | None was broken, and all calls were answered. | Met |
| After each fault, the p99 is back within 5 s | It was after nine faults of twelve. The longest recovery took 25 s. | **Missed** |
| [100,000 small puts a second](#small-puts) | 207,000 a second | Met |
| Small puts grow 3.5 times from 10 to 40 gateways | 3.1 times | **Missed** |
| [A billion objects](#a-billion-objects) in the catalog, under the farm's small operations | All were served, with a p99 of 37 ms for gets and 41 ms for puts. | Met, perhaps from the cache |
| [1,000 storage nodes and 100 gateways](#many-nodes) start, serve, and survive the loss of a machine | They did so on 316 machines, and no call failed. | Met; 1,000 machines were not run |
| They spread the work evenly | Storage nodes had 0.79 to 1.13 times the mean number of chunks, but the busiest gateway had 2.1 times the mean number of connections. | **Missed** for gateways |
| They notice a dead node in 5 s | 4.8, 4.8 and 5.2 s | **Missed** once in three |

A *small* operation moves 256 KiB or less. *p50* and *p99* are the times within which half and 99%
of the operations ended, counted from when each was due to start.

## The machines

| | Clients | Gateways | Storage nodes | Catalog and keepers |
|---|---|---|---|---|
| Machines | 40 | 40 | 100 | 12, for 8 shards of three members |
| Cores of each | 4 (the first had 8) | 5 | 3 | 8 |

These 192 virtual machines had 760 cores, with 4 GiB of memory for each core. Each gateway had a
budget of 1 GiB, and large uploads were erasure-coded as 6+3. The machines' network is a tunnel that
runs on their own cores, with one thread on each machine, so its round trip grows with the load.
Plain TCP measured that round trip from the clients to the gateways during every run.

The network's *ceiling* was **10.4 GB/s.** That is what a small Python program carried over plain
TCP, on all machines at once and in the farm's pattern of 29% writes and 71% reads. It somewhat
understates what Keelhaul can reach, since it sends three copies of each write where coding sends
one and a half.

## Throughput

The workload `farm-cluster.toml` has small gets and puts of thumbnails, reads of 4 MiB ranges, and
about 250,000 slow or stalled transfers. The load generator's `--scale` lowers the speed of the
large transfers, and leaves the 26,400 small operations a second as they are. A kind of operation is
*delivered* to the extent that it moved the bytes that it was meant to.

| Load | Applications moved | The cluster saw | Least delivered | Small get p99 | Small put p99 | Round trip, p50 and p99 |
|---|---|---|---|---|---|---|
| `--scale 0.44` | 7.07 GB/s | 5.8 GB/s | 99.9% | 103 ms | 111 ms | 3 and 61 ms |
| `--scale 0.63` | **9.82 GB/s** | 8.5 GB/s | 98% | 13.6 s | 3.7 s | 7 and 137 ms |
| ... without two client machines | | | | 120 ms | 121 ms | 7 and 79 ms |
| `--scale 1`, which offers 15.4 GB/s | 11.5 GB/s | 10.3 GB/s | 41% | 16.1 s | 5.3 s | 83 and 726 ms |

So 9.82 GB/s is 95% of the ceiling, and 86% of the most that Keelhaul moved when it was overloaded.
No call failed at that load or the lower one. In the overloaded run, 4 calls timed out and 1,292
were unfinished 10 s after its end.

**These runs were too short for uploads to reach their full rate.** A client gathers 1.5 MiB of a
slow upload before it sends any, which takes 50 s at `--scale 0.63`, and each run lasted 35 s with
its warm-up. The third column therefore counts uploads as the gateways received them. The highest
load that was held for minutes is the 7.0 GB/s of [the run with faults](#faults).

**The gateways' tunnels were the limit.** Together they used 25.0 cores at `--scale 0.63`, against
25.9 at the ceiling and 26.6 when overloaded. The gateways' machines were about half idle, and no
gateway's resident memory was over 120 MiB, or 365 MiB when overloaded. The work was even: the
busiest gateway had 1.10 times the mean number of connections, and the busiest disk took 1.10 times
the mean of the writes.

**Two of the 40 client machines made the long tail at `--scale 0.63`.** The host took half of
machine 0's cores away, and the plain round trips of machines 0 and 9 had a p99 of 0.9 and 1.1 s.
Their clients fell behind, and got only 55% and 78% of their worst kind of operation. Every verdict
on this page includes them.

![Each client machine's p99 of small operations, against that of its own round trips](../plots/client-machines.svg)

## Latency

The *control* is the same load with only its small operations. Thumbnails' names are chosen with a
strong skew (Zipf's law, with an exponent of 1.05), so a few are very popular. In these two runs, a
tenth as many operations went to other names, of which none is popular.

| p99 | Control | `--scale 0.44` | Growth | Growth without machines 0 and 9 |
|---|---|---|---|---|
| The network's round trip | 10.6 ms | 60.7 ms | 5.7 times | 5.0 times |
| Small get, skewed names | 21.1 ms | 102.9 ms | 4.9 times | 3.3 times, to 62 ms |
| Small get, other names | 21.6 ms | 99.8 ms | 4.6 times | 3.2 times, to 61 ms |
| Small put, skewed names | 26.5 ms | 111.1 ms | 4.2 times | 2.9 times, to 70 ms |
| Small put, other names | 25.9 ms | 115.2 ms | 4.5 times | 2.8 times, to 70 ms |

The p50 of a get went from 5.6 to 9.8 ms, and that of a put from 9.7 to 14.9 ms. The next run had
the same load for longer. From its 63rd second to its 147th, which includes six faults, gets had a
p99 of 126 ms, puts of 135 ms, and the round trip of 73 ms.

## Faults

The farm ran at `--scale 0.44` for 206 s, and every call was recorded for
[the checker](audits.md#under-the-farms-load). It found no violation, and **all 8,360,950
calls were answered.** After one more power cut of all servers, every name was read back: 407,543
objects were right, 1,469 names were rightly absent, and no read failed.

![Throughput and small operations' p99 in each second, through twelve faults](../plots/farm-through-faults.svg)

In the ten seconds before the first fault, the median second had a p99 of 142 ms. The cluster counts
as *recovered* once three seconds in a row are within 1.5 times that, and a fault is *not felt* if
no second was outside it. Times in the last two columns are counted from the start of the fault. A
power cut loses whatever was not synced. A slow link has 200 Mbit/s, a delay of 20 ms and 1% loss,
and a slow disk has 10 MiB/s and 200 operations a second.

| At | Fault | Worst second's p99 | Recovered after | All copies and pieces restored |
|---|---|---|---|---|
| 10 s | All 2,400 connections are dropped. They were back in 0.75 s. | 0.14 s at first, and 0.7 s after 8 s | **Not before the next fault** | None was lost. |
| 20 s | For 4 s, 19,200 more streams put to popular names as fast as they can. | 1.9 s | **12 s** | None was lost. |
| 50 s | Power is cut for 5 s on the machine of the root shard's leader. | 0.62 s | 1 s, but see below | None was lost. |
| 63 s | Power is cut for 5 s on a storage machine. | 0.19 s | Not felt | 99% in 12 s, and the rest with the partition's |
| 75 s | A gateway is cut off from the servers for 12 s, but not from clients. | 0.16 s | Not felt | With the partition's |
| 95 s | A partition cuts off a gateway, a storage node and a catalog machine for 7 s. | 0.63 s | 2 s | Within 24 s |
| 112 s | A storage machine's link is slow for 5 s. | 0.18 s | Not felt | None was short. |
| 124 s | A storage machine's disk is slow for 5 s. | 0.35 s | 4 s | None was short. |
| 136 s | A gateway's link is slow for 5 s. | 0.14 s | Not felt | Within 6 s |
| 148 s | Power is cut on all servers, which start again 2 to 3 s later. | 6.6 s | **25 s** | Within 22 s |
| 172 s | Power is cut for 5 s on a storage machine, which returns with an empty disk. | 0.26 s | 1 s | **109 s** |
| 196 s | A gateway's machine is destroyed. | 0.13 s | Not felt | No more were short. |

- **The slow recoveries came with a full network, and all client machines felt them.** After the
  power cut of all servers, every node was ready within 4 s. The clients then resumed over 200,000
  transfers at once, and the p99 of plain round trips reached 0.9 s. The last 4 s of that recovery
  were machine 0's alone, as was the rise during the slow disk.
- **The p99 also rose to 1.1 s from the 56th second to the 61st,** just after the leader's machine
  had returned. We infer that the load caused this, since that is when its largest uploads all sent
  their first 1.5 MiB. [The journal](../the-large-run.md) has the evidence.
- **The emptied disk had held 2.8 GB, in 37,000 chunks.** Repair gives way to clients, and the load
  ended 29 s after the node had started again. No machine was replaced by a new one.

![Chunks that were short of a copy or a piece, while the emptied disk was refilled](../plots/refilling-a-disk.svg)

## Small puts

Eight streams on each connection put thumbnails to skewed names as fast as they could, for 10 s. The
first row used a quarter of the machines of every role.

| Gateways | Storage nodes | Shards | Clients | Puts a second | p50 | p99 | Round trip, p50 and p99 |
|---|---|---|---|---|---|---|---|
| 10 | 25 | 2 | 150 | 66,798 | 69 ms | 146 ms | 2 and 25 ms |
| 40 | 100 | 8 | 600 | **207,053** | 85 ms | 238 ms | 15 and 42 ms |

**The growth of 3.1 times misses the aim of 3.5.** The gateways' tunnels were about as busy in both
runs as at the ceiling, but in the larger run a put cost a gateway's machine a third more CPU time.
We infer that this is because each gateway spread its writes over four times as many storage nodes,
so that fewer of them shared a packet.

## A billion objects

This run had 74 machines with 352 cores: 10 of 4 cores for clients, 20 of 4 for gateways, 20 of 2
for storage, and 24 of 8 for the members of 8 shards. Their ceiling was not measured. The catalog
was filled directly with a billion records, which took each member 54 to 76 s and 10.4 GiB of disk.
*Cold* operations go to names that are chosen at random from that billion.

| Operation | A second | p50 | p99 | p99 with no cold operations |
|---|---|---|---|---|
| The farm's small get | 19,200 | 6.5 ms | 37 ms | 22 ms |
| The farm's small put | 7,200 | 10.6 ms | 41 ms | 26 ms |
| Cold get | 9,600 | 4.7 ms | 30 ms | |
| Cold put | 2,400 | 7.7 ms | 36 ms | |
| Cold list | 1,200 | 10.4 ms | 54 ms | |
| The network's round trip | | 1.7 ms | 11 ms | 8 ms |

No call failed in the 15 s, and no member's resident memory was over 742 MiB. The load was fixed, so
this shows no limit. Each machine had 32 GiB of memory, so **the records may all have been in the
kernel's page cache.** [One shard with an empty cache](catalog.md#one-shard-alone) has
been measured apart. Before it was filled, this cluster took 50,300 small puts a second, at which
its storage machines' cores were full.

To fill a catalog yourself, run `keelhaul-fill` in place of `--create` for every member of a new
cluster, on that member's machine and with the same arguments. It needs the `roster.json` that
`keelhaul generate` wrote.

    cargo build --release --package keelhaul-fill
    keelhaul-fill --config BUNDLE/nodes/catalog-0-0/config.toml --roster roster.json --objects 1000000000
    keelhaul machine up BUNDLE --detach
    keelhaul bench bench/workloads/billion.toml --bucket filled

The objects are empty, and their records are padded to the ordinary size. The cluster serves at
once, but is not healthy until [an audit](../../docs/operate/health.md#the-audit) has read every record,
which takes hours. The run above slowed that audit down with `keeper.audit_rate=20`. The records
were never in the Raft log, so do not use such a cluster to test the loss of a member's disk.

## Many nodes

This run had 1,000 storage nodes and 100 gateways, on 316 machines with 332 cores. Each gateway had
a machine of one core, and each five storage nodes shared one. Six machines of 2 cores held 2 shards
and the keepers, and ten more ran 200 clients with 800 connections. Their ceiling was not measured,
and the light load came nowhere near one. No history was recorded for the checker.

| | Measured |
|---|---|
| Starting | A keeper led 7 s after it was started, and the cluster map was complete after 11 s. |
| Serving, for 50 s | All of 8,800 small operations a second and 100 MB/s of ranges were delivered. Small gets had a p99 of 51 ms and puts of 76 ms. The round trip had a p50 of 1.9 ms and a p99 of 11 ms. |
| Memory | A gateway had at most 65 MiB, a storage node 42 MiB, a catalog member 126 MiB, and a keeper 103 MiB. |
| Spread over storage nodes | Each had 0.79 to 1.13 times the mean number of chunks. By bytes it was 0.51 to 2.05 times, of only 14 MB each, since a few large objects held much of the data. |
| Spread over gateways | Each had from 0 to 17 connections, where the mean was 8. |
| Noticing a destroyed machine | The map showed its nodes as down after 4.8, 4.8 and 5.2 s. These times are from the order to destroy it, which in other runs took about a second to act. |
| Surviving its loss | Two storage machines were destroyed before the measurement, and one during it. No call failed, and no second's p99 was over 147 ms. The run ended before the last one's chunks were rebuilt. |

**The gateways' connections were uneven.** In a cluster of more than 64 gateways, a client is told
of only some, so connections spread much as they would by chance. With 40 gateways the busiest had
at most 1.15 times the mean.

A health report takes about 1.9 s in so large a cluster, so give `keelhaul admin status` a longer
timeout than that. [The journal](../the-large-run.md#a-thousand-storage-nodes) says what
happened when we did not.

### What grows with what

No process's work grows faster than the number of nodes. A *link* is a connection between two
servers.

| | Cost |
|---|---|
| The cluster map | It has an address and about 11 placement groups for each storage node. A node reads all of it at its start or when it is over 64 changes behind, and otherwise only the changes. |
| The root shard | Each node asks it once a second whether the map has changed. |
| The leading keeper | It [asks each storage node](../watching-storage-nodes.md) for its status once a second, and lists a group's chunks only when its nodes disagree. |
| A gateway's links | It has at most two to each storage node, within half of its memory budget. One that has been unused for a minute is closed. |
| A storage node's links | It has at most two from each gateway. Storage nodes connect to each other only to repair or move chunks. |

## Sizing

This section sizes a cluster for the whole farm, with a billion objects.
[Planning a cluster](../../docs/operate/planning.md) covers smaller ones, and the choice of disks.

### What was measured

| | Measured | Where |
|---|---|---|
| CPU of the 40 gateways | 14 cores for the small operations alone, and 40 cores when they saw 10.3 GB/s | [Above](#throughput) |
| CPU of the 100 storage nodes | 16 cores and 56 cores, in the same two runs | Above |
| CPU of the 24 catalog members | 10 cores for the small operations, whatever the other load | Above |
| Memory of a gateway | 120 MiB with 6,400 streams, and 365 MiB when overloaded | Above |
| Bytes kept on disk for each byte uploaded | 1.58, with large uploads coded and small ones as three copies | [One machine](coding.md#the-farm) |
| Bytes written to disk for each byte uploaded | 1.93 | One machine |
| Bytes sent to storage nodes for each byte uploaded | 1.8 at `--scale 0.63`, where 88% were coded, and 2.0 when overloaded, where 63% were | Above |
| A catalog member | 10.4 GiB of disk and 0.7 GiB of memory for 125 million objects | [Above](#a-billion-objects) |
| One shard | 250 million objects, or 20,000 overwrites a second for ten minutes | [One machine](catalog.md#one-shard-alone) |

The CPU figures are those of Keelhaul's own processes. With their tunnels and kernels, the machines
were about two and a half times as busy.

### What is extrapolated

**Nothing below has been run.** The whole farm uploads 4.4 GB/s and downloads 11 GB/s. That is 1.5
times the most that the cluster saw, and 2.2 times what it held for minutes.

| | The farm needs | So provide |
|---|---|---|
| Gateways | Each of 40 needs 1.5 busy cores, receives 3.1 Gbit/s, and sends 3.6 Gbit/s, with parity counted. | 40 machines with 4 cores, 4 GiB and 10 Gbit/s |
| Storage, for speed | The disks write 8.6 GB/s and read up to 11 GB/s, and their nodes need 85 busy cores. | At least 100 disks of 500 MB/s, in 10 failure domains or more, with 2 cores and 2.5 Gbit/s for each disk |
| Storage, for space | A day's uploads are 380 TB, which take 600 TB of disk. | 150 disks of 4 TB for each day that uploads are kept, and one failure domain's space to spare |
| Storage nodes' memory | The index takes 48 bytes for each copy or piece: 3 for a small object, and 9 for a coded chunk. | 1.4 to 4.3 GB for each of 100 nodes, in addition to its budget, if each object is one chunk |
| Catalog | It holds a billion records, and commits 11,000 writes a second. | 8 shards, which leaves room to double. Each member needs 2 cores, 4 GiB, and 25 GB of disk. |
| Keepers | One works, and used one core at most. | 2, with 2 cores each |

Space will usually decide the number of disks. With fewer than seven failure domains nothing is
coded, and both the space and the writes nearly double.

Beyond the farm, gateways and disks grow in proportion to the traffic. We expect these limits first:

1. **Links.** Small puts already cost more with 100 storage nodes than with 25. Ten times the farm
   would have up to 800,000 links, with little traffic on each.
2. **Collection.** One keeper frees the space of all replaced objects. It has
   [kept up with 27,000 overwrites a second](catalog.md), and has not been timed with
   more.
3. **Applications' own idempotency keys.** The catalog keeps the result of each such write for
   `retention`, a day by default. At the farm's rate that is another billion records, so lower it.

## Method

The runs on 192 machines used commit `b44f701`, except the one with faults. That and the run with
many nodes used `e48af62`, and the billion objects used `8161ede`. All were release builds, with TLS
and syncs on. [The load generator's guide](../../docs/guide/bench.md) says how to run a load from many
machines.

- **No plain sync was timed on these machines,** so we cannot say how much of a put's wait was the
  disk's.
- The runs under Throughput and Latency were measured for 20 s after a warm-up of 15 s, and the
  control for 8 s. What the cluster saw is the applications' downloads plus the uploads that the
  gateways counted. Downloads were not counted at the gateways.
- To free streams for the added operations, each connection had 7 fewer stalled gets in the run at
  `--scale 0.44`, and 8 fewer in the run with faults.
- So that the disks would hold it, the run with faults overwrote 6,000 names of output, read fewer
  and smaller videos, and kept replaced versions for a `grace` of only 20 s. Three small loads ran
  beside it, in which [one call failed](audits.md#under-the-farms-load).
- The times until all pieces were restored come from health reports, of which some took 15 s. So
  they are upper bounds.
- Each plot's figures are in a CSV file beside it, in [plots](../plots).

[Overload](overload.md) has a page of its own. The journal has
[what this run taught us](../the-large-run.md), and
[the first version's runs](../replaced/first-version-at-scale.md).
