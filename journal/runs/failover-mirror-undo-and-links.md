# Failover, the mirror, undo and links: the last runs, and the earlier ones

This is about [work that has not landed](../unlanded-speed-work.md).

The pages on [failover](../../docs/benchmarks/failover.md), [the mirror](../../docs/benchmarks/mirror.md), [undo](../../docs/benchmarks/undo.md) and
[links](../../docs/benchmarks/links.md) have the figures of 1dc29a3b, and of 45e89c68, which differs only in how the keeper evens out disks. This entry has the runs that those pages leave out, and the figures
that they had before. The set-ups differ, so the two do not compare builds.

## What went wrong in the last runs

- **The first `steadiness` was stopped after five minutes,** with no election, when it had 7.2 GB of the disk. It had three cores for the servers, a `grace` of 10 s and no
  `capacity`. The second had a capacity, and stayed under 6.6 GB.
- **The stricter rule for hand-overs still let one through,** in the fifth minute of that second run. All three members had the same disk and cores, so the new leader was no better placed.
- **A list after a large `rm -r` is not free.** Markers have a key space of their own, so we had expected no cost. The store asks RocksDB to compact files that are dense with
  deletes, which cannot help while they are in a memory table. That is a guess from the code: no profile was taken.
- **Undo took two to seven times as long as before.** It had three cores, which were often full, where it had had six. No run on equal cores has ruled out a slower build.
- **CUBIC was refused.** The kernel has it, but setting it in a network namespace gave `Operation not permitted`.
- **We put too many links on too few cores, twice.** Plain TCP needs little CPU, so it hardly suffers, and the shares fall. The failed Go put had `outcome unknown: timed out: the gateway made no progress`.
  With three rows at a time it passed twice, which does not explain it.

Five at a time on one core, beside a compiler, and stopped before the last row:

| Mbit/s | ms | Loss | Client | Up | Down |
|---|---|---|---|---|---|
| 5 | 2 | 0% | cp | 107% (4.64 of 4.35) | 109% (4.6 of 4.21) |
| 5 | 2 | 0% | go | 103% (4.55 of 4.43) | 112% (4.66 of 4.17) |
| 5 | 2 | 0% | python | 84% (3.62 of 4.31) | 81% (3.61 of 4.47) |
| 5 | 2 | 0% | s3-near | 94% (4.01 of 4.25) | 105% (4.48 of 4.27) |
| 5 | 2 | 0% | s3-far | 118% (2.75 of 2.33) | **68%** (1.71 of 2.52) |
| 5 | 80 | 0% | cp | 100% (4.36 of 4.36) | 100% (4.4 of 4.42) |
| 5 | 80 | 0% | go | 102% (4.41 of 4.34) | 99% (4.52 of 4.56) |
| 5 | 80 | 0% | python | 96% (4.08 of 4.26) | 89% (4.04 of 4.55) |
| 5 | 80 | 0% | s3-near | 82% (3.63 of 4.41) | 84% (3.67 of 4.39) |
| 5 | 80 | 0% | s3-far | 197% (3.79 of 1.92) | 150% (4.35 of 2.9) |
| 5 | 80 | 1% | cp | 97% (4.33 of 4.46) | 96% (4.32 of 4.5) |
| 5 | 80 | 1% | go | 97% (4.36 of 4.5) | 100% (4.51 of 4.52) |
| 5 | 80 | 1% | python | 96% (4.23 of 4.39) | 98% (4.37 of 4.44) |
| 5 | 80 | 1% | s3-near | 90% (3.86 of 4.3) | 99% (4.5 of 4.54) |

Ten at a time on three cores:

| Mbit/s | ms | Loss | Client | Up | Down |
|---|---|---|---|---|---|
| 50 | 2 | 0% | cp | **49%** (21.9 of 44.5) | 113% (43 of 38.1) |
| 50 | 2 | 0% | go | **46%** (20.7 of 44.6) | 111% (42.7 of 38.3) |
| 50 | 2 | 0% | python | **43%** (19.9 of 46.2) | 82% (27.6 of 33.4) |
| 50 | 2 | 0% | s3-near | **47%** (20.9 of 44.8) | 96% (39.5 of 40.9) |
| 50 | 2 | 0% | s3-far | **52%** (21.4 of 41.5) | 113% (36.2 of 32.1) |
| 50 | 80 | 1% | cp | **55%** (23.4 of 42.6) | 97% (39.2 of 40.3) |
| 50 | 80 | 1% | go | failed | failed |
| 50 | 80 | 1% | python | **37%** (15.9 of 42.6) | **57%** (24 of 41.8) |
| 50 | 80 | 1% | s3-near | **39%** (17.3 of 44.2) | 100% (37.4 of 37.3) |
| 50 | 80 | 1% | s3-far | **58%** (18.8 of 32.2) | 78% (29.8 of 38) |

## The earlier figures

### Failover

#### The longest wait

Each cell has the median and the worst of the trials' longest waits, in ms, the node's return included. No call failed.
The build is `make build` of adee3d4b, on a virtual machine with 32 cores of an AMD EPYC. Four clusters ran side by side, each with
its clients, on 6 to 12 cores of its own, and with its data in memory. Its host was busy: the cores waited for it 3% of the time.

With 2,400 small operations a second in Rust and 520 in Go, over 20 trials:

| Fault | Rust | Go | Beside a paused storage node: Rust | Go | ef32bf44, Rust, 3 trials |
|---|---|---|---|---|---|
| None | 18; 30 | 17; 34 | | | |
| A leader is killed | 62; **151** | 61; **149** | **106; 179** | **104; 165** | 733; 807 |
| It is restarted | 38; 74 | 37; 71 | **121; 137** | **118; 150** | 72; 105 |
| It is paused | 225; **285** | 230; **316** | **254; 369** | 250; **345** | 762; 807 |
| A gateway is killed | 45; 88 | 31; 62 | 45; 79 | 35; 58 | 58; 74 |
| It is restarted | 37; 54 | 38; 55 | 36; 61 | 37; 58 | 32; 43 |
| It is paused | **375; 799** | 188; 238 | 211; **791** | 201; 227 | 549; 831 |
| A storage node is killed | 29; 46 | 30; 57 | | | |
| It is restarted | 33; 55 | 32; 60 | | | |
| It is paused | 20; 36 | 20; 29 | | | |

Three of those were run again at 2139c0bb, over 20 trials. The set-up differs: a debug build on five cores of a shared machine, with 800
operations a second in Rust.

| Fault | Rust | Go |
|---|---|---|
| A gateway is paused | 165; 185 | 173; 250 |
| A leader is killed, beside a paused storage node | 42; 81 | 40; 78 |
| It is paused, beside one | 202; 222 | 202; 225 |

At adee3d4b, under `farm-peak` on 12 cores, over 12 trials. The control was itself beyond the aim.

| | Killed: Rust | Go | Restarted: Rust | Go | Paused: Rust | Go |
|---|---|---|---|---|---|---|
| A leader | 102; 187 | 90; 144 | 96; 230 | 88; 141 | 285; 401 | 286; 395 |
| A gateway | 85; 194 | 68; 166 | 87; 155 | 61; 103 | 373; 897 | 230; 339 |
| A storage node | 127; 249 | 102; 147 | 66; 106 | 53; 81 | 155; 212 | 96; 123 |
| No fault | 213; 260 | 326; 658 | | | | |

#### Elections under overload

For ten minutes, servers on four cores and a real disk were offered about ten times what they could do. There
were **two elections,** where the aim is none. That run did not record whether they were hand-overs by a slow leader.

With the [stricter rule for hand-overs](../bugs/overloaded-leader-hands-over.md), 19 minutes on three cores had none, where
the earlier rule would have made two. That load had thumbnails of 1 KiB. Half an hour has not been shown.

#### After every gateway was lost

`drill resume` on six cores, once for ef32bf44 and twice for adee3d4b. Before the fault, a second's p99 varied from 12 to 84 ms.

| | ef32bf44 | adee3d4b |
|---|---|---|
| Three seconds in a row are within 1.5 times the usual p99 after, s (aim: 5) | 15 | 3 and **6** |
| The worst second's p99 from 5 s after the fault, ms | 2,982 | 121 and 167 |
| Downloads are back at their full rate after, s | 1 | 8 |

#### 2,400 connections on 72 gateways

From 600 clients that were configured with every gateway, once each, on six cores:

| | ef32bf44 | adee3d4b |
|---|---|---|
| The busiest gateway's connections over the mean: Rust; Go (aim: 1.15) | 1.53; 1.20 | 1.05; 1.02 |
| Cores while all are idle: gateways; Rust clients | 0.50; 0.25 | 0.46; 0.24 |
| The same with a stalled download on each | 1.06; 0.53 | 1.34; 0.63 |

### The mirror

Each figure is one run of a release build. Both clusters, the link, the mirror and the load shared five cores of a busy machine.

#### The first copy

| Scene | Mirror at | Steady | Whole command | Cores busy |
|---|---|---|---|---|
| `masters` | destination | 939 Mbit/s | 793 Mbit/s, in 20.2 s | 50% |
| `masters` | source | 949 Mbit/s | 771 Mbit/s, in 20.8 s | 54% |
| `mixed` | destination | 1,001 Mbit/s | 785 Mbit/s, in 20.4 s | 64% |
| `mixed` | source | 928 Mbit/s | 704 Mbit/s, in 22.7 s | 63% |
| `thumbnails` | destination | 4,700 a second | 4,094 a second, in 19.5 s | 81% |
| `thumbnails` | source | 4,200 a second | 3,688 a second, in 21.7 s | 76% |

A copy that is under way fills the link. Its start and its end cost 3 to 5 s, so **one of only 2 GB stays just under 80%.** The steady rate is counted at the
destination's gateway, so bytes that the mirror had buffered can lift it above the link's.

**Thumbnails miss their target here,** with the cores nearly full. The mirror itself takes 0.2 ms of CPU for each.

#### The lag

Uploads begin at 864 Mbit/s, and the rate at which they are saved rises towards that throughout a run. So by its end the link has little room.

| Mirror at | Connections | Run | p50 | p99 |
|---|---|---|---|---|
| destination | 24, the default | 40 s | 0.24 s | 2.38 s, and 3.35 s |
| destination | 12 | 40 s | 0.23 s | 2.21 s |
| destination | 12 | 58 s | 0.22 s | 0.96 s |
| source | 24 | 40 s | 0.19 s | 1.84 s |
| source | 12 | 40 s | 0.18 s | 1.92 s |
| source | 12 | 58 s | 0.23 s | 2.53 s |

**Three runs of seven meet the target.** In the worst, every put that took over a second was in the last 13 s. Whether the link or the cores held them up is not known.
A put that was deleted before its copy counts until its delete, but in the runs of 58 s as never arriving.

### Undo

One run on six shared cores, in memory, with a debug build of the Python wheel. A command then took about 45 ms to start, mostly for the TLS library to seed its random numbers.

| | Command line | Python | Go | S3, with boto3 |
|---|---|---|---|---|
| `keelhaul rm -r` of 100 objects | 79.8 ms | 54.6 ms | 53.5 ms | 55.0 ms |
| List their versions and markers | 77.9 ms | 2.6 ms | 2.9 ms | 43.7 ms |
| Undo it | 78.2 ms | 11.4 ms | 12.5 ms | 51.6 ms |
| `keelhaul rm -r` of 100,000 objects | 3.7 s | 3.3 s | 3.7 s | 4.0 s |
| List their versions and markers | 1.4 s | 2.8 s | 1.3 s | 26.0 s |
| Undo it | 7.2 s | 7.4 s | 6.9 s | 34.8 s |
| List 50,000 versions of one name | 1.2 s | 1.6 s | 1.3 s | 8.8 s |
| Put back its last but one | 48.3 ms | 7.6 ms | 7.7 ms | 8.3 ms |
| Finish an upload of 4 parts | 51.2 ms | 3.4 ms | 4.8 ms | 11.4 ms |
| Finish an upload of 100 parts | 47.5 ms | 4.4 ms | 4.9 ms | 18.1 ms |
| Put 1 KiB | 47.7 ms | 1.3 ms | 1.2 ms | 3.1 ms |
| Set the content type of 1 KiB | 48.5 ms | 0.9 ms | 0.8 ms | 3.8 ms |
| Of 8 GB | 48.4 ms | 1.0 ms | 0.9 ms | 3.8 ms |
| Tag 8 GB |  |  |  | 2.6 ms |

### Links

A development build with BBR, on six cores. These are the rows that have been measured again.

| Mbit/s | ms | Loss | Client | Up | Down |
|---|---|---|---|---|---|
| 5 | 2 | 0% | cp | 99% (4.73 of 4.76) | 100% (4.77 of 4.77) |
| 5 | 2 | 0% | go | 102% (4.79 of 4.69) | 100% (4.79 of 4.77) |
| 5 | 2 | 0% | python | 97% (4.5 of 4.63) | 101% (4.66 of 4.6) |
| 5 | 2 | 0% | s3-near | 96% (4.53 of 4.72) | 100% (4.76 of 4.78) |
| 5 | 2 | 0% | s3-far | 128% (4.76 of 3.73) | 95% (2.95 of 3.12) |
| 5 | 80 | 1% | cp | 92% (4.25 of 4.62) | 97% (4.45 of 4.61) |
| 5 | 80 | 1% | go | 98% (4.53 of 4.6) | 99% (4.63 of 4.66) |
| 5 | 80 | 1% | python | 93% (4.2 of 4.5) | 97% (4.42 of 4.55) |
| 5 | 80 | 1% | s3-near | 97% (4.46 of 4.57) | 98% (4.63 of 4.7) |
| 5 | 80 | 1% | s3-far | 342% (4.16 of 1.22) | 126% (4.02 of 3.18) |
| 50 | 80 | 1% | cp | 98% (44.6 of 45.7) | 93% (42.9 of 45.9) |
| 50 | 80 | 1% | go | 94% (43 of 45.8) | 91% (41.9 of 45.9) |
| 50 | 80 | 1% | python | 94% (42.8 of 45.8) | 91% (41.7 of 45.8) |
| 50 | 80 | 1% | s3-near | 94% (42.7 of 45.5) | 97% (44.5 of 45.9) |
| 50 | 80 | 1% | s3-far | 111% (44.8 of 40.6) | 99% (42.2 of 42.6) |
| 1000 | 80 | 0% | cp | 84% (731 of 868) | 87% (755 of 869) |
| 1000 | 80 | 1% | cp | 84% (416 of 492) | 81% (391 of 484) |
| 1000 | 80 | 1% | go | 85% (415 of 490) | 82% (392 of 480) |
| 1000 | 80 | 1% | python | 79% (397 of 500) | 70% (341 of 486) |
| 1000 | 80 | 1% | s3-near | 71% (334 of 467) | 83% (388 of 466) |
| 1000 | 80 | 1% | s3-far | 85% (476 of 557) | 88% (470 of 536) |
