# The farm was run once, at the load that its network could carry

We ran the whole farm on 192 virtual machines, with exactly its 40 gateways, and lowered the load
until their network carried it. We did not add gateways to reach 15 GB/s. The run shows that the
cluster stays correct through faults at the farm's numbers of clients, streams and operations, and
it leaves the farm's bytes unproven.

**Status:** decided in the second version. [docs/scale.md](runs/scale.md) has the results.

## The problem

[The first version's run](replaced/first-version-at-scale.md) delivered 2.7 GB/s in full, and 3.7% of its
calls got no answer under faults. The catalog, the coding and the choice of connections had all been
replaced since, and tried on 16 machines at most. We could have a large cluster for about twenty
minutes, which is enough to run each load once.

The machines' network is a tunnel with one thread on each machine. More cores do not make it faster,
so only more machines do.

| Option | Verdict |
|---|---|
| **40 gateways of 5 cores, and 100 storage machines** | It is the farm's own shape, and 100 disks are needed to hold what the run with faults writes. |
| 48 gateways | Not run. It should raise the ceiling by a fifth, but each gateway would have less than the farm's load. |
| Few, large machines | Not run. They would have fewer tunnels, and each fault would hit many nodes. |

## What we expected

We extrapolated from [a rehearsal](#the-rehearsal) with three gateways.

| | Expected | Measured |
|---|---|---|
| What limits the run | The gateways' tunnels | The gateways' tunnels |
| Plain TCP through one gateway | 370 MB/s, so 14.8 GB/s in all | 259 MB/s, and 10.4 GB/s in all |
| A gateway's tunnel at the limit | 87% of a core | 65% on average, and 73% at most |
| Busy cores of all machines | 353 at 15 GB/s | 369 at 11.5 GB/s |
| Small puts a second for each busy core | 900 | 555 |
| Time to refill an emptied disk | About 100 s, as in the rehearsal | 103 s from its node's start |

We do not know why a tunnel carried less here. Each had more peers, and the hosts took 12% of the
gateways' cores away while the ceiling was measured. Such machines' processors also differ in speed
by up to twice.

## The short runs counted bytes that had not left the clients

At `--scale 0.63` the load generator reported 9.82 GB/s, with every kind of operation delivered, and
we took the aim of 90% of the ceiling for met. The gateways' own counters disagreed.

| `--scale` | Uploads that applications wrote | Uploads that gateways received |
|---|---|---|
| 0.44 | 2.02 GB/s | 0.80 GB/s |
| 0.63 | 2.82 GB/s | 1.55 GB/s |
| 1 | 3.88 GB/s | 2.70 GB/s |

The generator counts a byte when the library takes it, and the library [gathers a stripe of
1.5 MiB](../docs/spec/requests.md#bursts-and-erasure-coding) before it sends. At the farm's 50 KB/s
that takes 31 s, and at `--scale 0.63` it takes 50 s. Every stream began in the first 5 s of a run
of 35 s, so only the shorter uploads were ever sent. The rest were in the clients' memory when the
run ended. (One gateway did not give its counters at 0.63, and is taken as average.)

So lowering the load lengthens the warm-up that it needs, and a run at 0.63 needs well over a
minute. The first version had taught us
[the same about downloads](separate-machines.md#wrong-guesses), whose error goes the other way.

## Why the p99 was slow to recover

Our first guess was the two noisy client machines, which had made the whole tail of the run at 0.63.
Each machine's own figures show that it was mostly wrong.

| Seconds | Event | Client machines with a p99 over 250 ms, of 40 | Worst second's p99 of plain round trips |
|---|---|---|---|
| 20 to 23 | The burst of puts | 40 | 359 ms |
| 24 to 29 | After it | 3 to 30 | 197 ms |
| 31 to 47 | No fault | Machine 0, and once one other | 127 ms |
| 57 to 60 | No fault | 40 | 339 ms |
| 147 to 164 | The power cut of all servers, and after it | 40 | 929 ms |
| 165 to 168 | Later | From 32 down to 4 | 413 ms |
| 169 to 177 | Later still | Machine 0 | 85 ms |

**After the power cut, the network was full for 14 s.** The gateways' tunnels used 70% of a core
each, more than at the ceiling. Uploads had to send again whatever had not been synced, and
downloads had to refill their read-ahead. Meanwhile small operations had queued at the clients. The
workload gives small gets four streams on a connection for eight calls a second, so that queue
hardly shrinks while a call takes nearly half a second. Keelhaul's priorities do not reach into the
network's own queues. Gateways also took at least 51 healthy storage nodes for down at some moment,
because their pings went unanswered, and some writes left a late copy behind for repair. So the
recovery itself added work. Spreading the resumptions over time might shorten it, and has not been
tried.

**The burst met a wave of the load's own.** All slow streams start within 5 s of each other, and for
the first minute the tunnels' work and the p99 rose and fell together about every 10 s. One such
wave came before any fault, and took the p99 to 272 ms. Others peaked at about 18 s, while downloads
were reopening after the dropped connections, and at 28 s, just after the burst. We infer that
downloads were refilling their read-ahead in step. Even without machine 0, the burst's recovery took
10 s from its start.

**The rise at 56 s looked like the fault of the catalog member** that had started again a second
before. Its election did take place then, but was over in 0.3 s, and the catalog's machines were no
busier than usual afterwards. The storage machines and the tunnels were. At `--scale 0.44` a stripe
takes 71.5 s to gather, so the uploads that began between 15 and 10 s before the measurement sent
their first stripes between 56.5 and 61.5 s. That is the span of the rise. A fairer test would start
its faults after two minutes of load.

## What else we noticed

None of these broke a guarantee, and none has been changed.

- **The health report counted up to 7,843 short chunks while only a catalog machine was down.** No
  storage node had failed, and the count was 0 again as soon as the machine was back.
- **Repair seems to spend its rate on chunks that have since been collected.** In the last 16 s of
  the refill, the keeper logged about five batches a second in which some 20 chunks could not be
  copied, because the sources no longer had them. The last 805 short chunks took 31 s, with no load.
- **One noisy client machine decides a p99.** It makes 2.5% of the calls. A client can avoid a slow
  gateway, but not its own machine.

## A thousand storage nodes

We had meant to run 1,000 machines. Starting 316 took 12 minutes, and 1,000 would have cost more
than we had left, so we put five storage nodes on each of 200 machines.

**Waiting for that cluster to become healthy kept it from saying so.** Ten machines polled
`keelhaul admin status --timeout 1s` for two minutes. We had assumed that a report would take under
a second, as it does in a small cluster, but here it took about 1.9 s. Gateways went on asking the
keepers for reports whose callers had left, so a backlog formed. The leading keeper used 70% of a
core, and a later request that allowed 15 s got no answer either. The backlog had cleared by itself
when we next asked, two minutes after the polling ended. So the time to the first healthy report was
not measured. A gateway now gives up a report when its caller leaves. The test
`p6_d_no_keeper_is_asked_for_a_report_whose_caller_has_left` fails without that change, which has not
been tried on these machines.

We had expected the connections to be less even with over 64 gateways, and they were: one gateway
had none and another 17, where the mean was 8. That has not been changed.

## The rehearsal

Three fortieths of `farm-cluster.toml` ran through faults, twice: 45 clients with 180 connections,
about 19,000 open streams, and 2,000 small operations a second. Its output overwrote 1,800 names, so
that the disks would hold it, and 8 stalled gets on each connection gave way to a burst of puts on
popular names. `audit`, `large` and `feed` ran beside it. Each of 3 gateways and 7 storage nodes
(4+2) had a virtual machine of its own, and three more held 2 shards of three members, and 2
keepers. The builds were for release, and `grace` was 20 s.

**No history had a violation, and every call was answered.** The checker judged P1 to P4 and the
feeds' promises, with each client machine's clock measured to within 11 ms.

| Run | Servers' commit | Cores of a gateway; a storage machine | Load, for 277 and 272 s | Calls answered | Reads judged with no clock | Read-backs |
|---|---|---|---|---|---|---|
| A | `97c0af3` | 4; 2 | `--scale 0.35`, 425 MB/s, in a bucket with a feed | All 928,941 | 23,330 | Before and after a power cut of all |
| B | `ef92b05` | 6; 4 | `--scale 0.5`, 594 MB/s | All 946,943 | 27,764 | After a power cut of all |

The table gives the worst second's p99 of small gets or puts. For B it also gives the time from the
fault until that stayed under 250 ms. Before any fault, it was about 100 ms in A, and 20 to 30 in B.
A slow link has 200 Mbit/s, 20 ms and 1% loss, and a slow disk 10 MiB/s and 200 operations a second.

| Fault | A, ms | B, ms | B is under 250 ms after |
|---|---|---|---|
| All connections dropped | 143 | 74 | |
| A burst on popular names, for 4 s | 786 | 344 | 4 s |
| Power cut of the root shard's leader, for 5 s | 709 | 705 | 1 s |
| Power cut of a storage machine, for 5 s | 236 | 69 | |
| A gateway cut off from the catalog and storage but not from clients, for 15 s | 1,868 | 1,991 | 10 s |
| The same from storage alone, for 12 s | | 1,753 | 12 s |
| A gateway hears nothing from the catalog, for 12 s | | 1,950 | 8 s |
| A gateway, a storage node and a catalog machine cut off from all others, for 10 s | 848 | 729 | 3 s |
| A storage machine's link slow, for 8 s | 219 | 151 | |
| A storage machine's disk slow, for 8 s | 226 | 58 | |
| A gateway's link slow, for 8 s | 498 | 1,253 | 8 s |
| Power cut of all servers, for 2 s | 4,686 | 4,620 | 6 s |
| A storage machine replaced by a new one (A), or its disk emptied (B) | 307 | 187 | |
| A gateway's machine destroyed | 573 | 446 | 1 s |

- **The aim of a p99 within 1.5 times its usual value in 5 s is missed** for most faults. With no
  fault it already varied threefold from second to second, and two gateways of three come near to
  what their network carries. A gateway that is cut off costs 2 s at first, and up to 1.6 s again
  four seconds later, about when transfers leave it.
- **The emptied disk had all its pieces again after about 100 s,** of which 30 were under load. It
  had held about 26,000 chunks. In A, the new machine still lacked 17,000 when the record ended,
  32 s after its start.
- **The health report could be wrongly unhealthy, which is [mended](true-health-report.md).** One
  report, with no fault, counted 6,187 short chunks, and those half a second before and after
  counted none. Collection was then freeing 500 MB a second, and a difference of over 200 chunks
  between a group's nodes was counted at once. Nothing suggests an error in the other direction.
- **A range of 4 MiB sometimes waited up to 20 s with no fault, which is
  [mended](choosing-a-connection.md).** It could use only one connection, which slow downloads had
  filled after they left another.
- **The load generator had a bug, now mended.** When a run in several parts had a feed, the checker
  took the objects by which the parts meet for puts that nobody had made.

With no faults, B's machines carried the farm's full speed for three gateways, 1,150 MB/s, and every
class that is not stalled got 98% or more. Plain TCP in the same pattern carried 1,111 MB/s. The
network is a tunnel with one thread on each machine, and a gateway's was 87% busy. Of the 64 cores,
26.5 were busy, and Keelhaul's servers used 8.9 of those. Processors differ by up to twice between
such machines.

**Topic:** Testing and measuring. It stayed correct through twelve faults, and our short runs had counted bytes that never left the clients.
