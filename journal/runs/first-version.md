# Benchmarks of the first version, beside Ceph and SeaweedFS

**The baseline is commit `eff39bb`**, the first that ran every workload, before any work on speed.

Beside thousands of slow and stalled streams, small reads have a p99 of about 4 ms, and the gateway takes about 85 MiB. Under the same
load Ceph's p99 is 12 s, and the gateways of Ceph and SeaweedFS take 10 to 24 GiB. Small operations cost about a tenth of Ceph's CPU.
Bulk costs less CPU than in either peer, but it is within its target only on a quiet host, SeaweedFS moves it faster, and one download alone is too slow.

The figures on this page are from the first version, which kept three copies and whose catalog was etcd. The present version has pages of its own, for [small operations](small-operations.md),
[erasure coding](coding.md) and [the catalog](catalog.md).

## The targets

"Within N times" allows the control plus 2 ms for reads, or 5 ms for writes, if that is more. Down to `bulk-get`, the figures are from three rounds at `6003a7b`, on a host that
[was busy in two of them](#against-the-baseline). The rest were measured earlier, at `76f2641` or before. Faults were run once each, **at 0.6 of `farm-peak`**, because this disk does not reliably carry all of it.

| | Target | Measured | |
|---|---|---|---|
| `farm-mix` | small p99 within 1.5 times the control | gets, by round: 1.04, 1.0, 1.1 times; puts 1.2, 1.05, 0.95 | met; at `76f2641` one round of three **missed,** at 1.8 and 2.4 |
| | at most a tenth of Ceph's | 3.6 and 8.8 ms; Ceph cannot carry the load, and takes 12 and 14 s | met |
| | 95% delivered | 99.4% or more | met |
| `farm-peak` | small p99 within 3 times the control | gets 2.1, 2.7, 1.6 times; puts 2.7, 3.3, 1.8 | met in two rounds; puts **missed** in one |
| | 95% delivered | 99.8% | met |
| `one-connection` | small p99 within 1.5 times; `bulk-get` keeps 90% | gets at most 1.01 times, puts 0.99; 100 to 116% | met |
| the controls | no slower than the baseline's | gets: 3.3, 2.9 and 5.8 ms against 4.3, 5.0 and 6.5; `farm-peak`'s puts: 7.5 against 8.3 | met |
| | | `farm-mix`'s puts: 9.2 against 7.2 (7.2 in the quiet round); `one-connection`'s: 11.2 against 8.6 | **missed** |
| `small-put` | an eighth of Ceph's CPU | 1/10.6, 1/11.8, 1/11.3 | met |
| `small-get` | an eighth of Ceph's CPU, a quarter of SeaweedFS's | 1/10.7, 1/10.5, 1/7.4 of Ceph's; 1/10 of SeaweedFS's | met in two rounds; **missed** in one |
| `bulk-put` | within 1.5 times the limit | 1.35, 1.77, 1.77 times | met in the quiet round; **missed** in two |
| `bulk-get` | within 1.5 times the limit | 1.26, 2.1, 1.32 times | met in two rounds; **missed** in one |
| | cheaper than SeaweedFS | 3.42, 5.86, 3.25 s/GB against 3.82, 3.89, 3.99 | the same |
| one stream | a download at half of bare TLS's speed | 44%: 662 MB/s against 1,490 (900 to 1,800); one run | **missed** |
| | an upload at 70% of what the disk allows | 643 MB/s, which is 112% of a third of three plain writers' speed | met |
| | 90% of a 20 ms, 1 Gbit/s link | [99.7% up, 99.8% down](../gateway-threads.md) | met |
| a parked stream | 16 KiB of gateway memory | [10.9 KiB down, 7.2 up](../uploads-as-appends.md), resident | met |
| a gateway killed or paused | no error; no wait over 1.5 s; p99 within 1.5 times in 5 s | none; 0.77 s; lower than before | met at that load |
| a storage node killed or paused | the same, while repair runs | none; 0.04 s; at most 1.2 times | met at that load |
| one slow disk | small p99 within 2 times | gets 1.2 times, puts 1.7 | met at that load |
| a catalog leader killed or paused | its shard pauses for at most 2 s, and others not at all | 6 names of 16 paused, for at most 0.87 s; the rest waited 48 ms at most | met at that load |
| observability | at most 3% of CPU | 1.4 to 1.9% of `farm-mix`, 2.2 to 2.8% of `small-get` | met, by profile only |
| 20,000 thumbnails | 5 times as fast as S3 tools on Ceph | 7.9 times rclone, 62 times the aws CLI | met |

**The limit moves more than the margin.** Bare TLS has cost from 0.64 to 0.88 s/GB an end, on VMs of the same kind. At 0.64, `bulk-get` was 1.7 times the limit.
At `eb58621`, on a quiet host, `bulk-put` was 1.44 times and `bulk-get` 1.36. "Bare TLS" here is tokio-rustls, which [our own framing](../tls-records.md)
undercuts by over a quarter, so the limit is a yardstick and not a floor. The harness now has [a real one](../bare-relay.md).

## The machine and the method

An otherwise idle VM with 32 AMD EPYC cores, 125 GiB of memory, Linux 6.18 and one ext4 disk, which holds all three copies. Servers
have 24 cores and the load generator 8, over loopback. Every run gets a new cluster: 6 storage nodes, 2 catalog shards of 3 members, and
1 gateway of 1 GiB unless the workload asks for more. TLS, syncs, checksums and the default configuration apply throughout. CPU is that of
all server processes together. [bench/README.md](../../bench/README.md) has the commands.

The VM's host is shared, and its speed varies from hour to hour. **Compare only runs that alternated**, which here means within one table.
A cell is the median of three rounds and then their range, unless it says otherwise. No run is left out.
Runs were cut to 10 s for the mixed workloads and 4 s for the others, so a p99 rests on a few thousand operations at most in the former.
A workload's *control* is the same run without its bulk or stalled streams.

## Against the baseline

No run had an error or a wrong answer. The host took cores from the VM during Keelhaul's second round (911 core-seconds in eight minutes), the baseline's third (349 in three),
and Keelhaul's third (231). That gave nearly all of the worst figures on both sides.

| | | Baseline, `eff39bb` | `6003a7b` |
|---|---|---|---|
| `farm-mix` | small get p99, ms | 5.5 (5.41 to 7.26) | 3.6 (3.15 to 24.7) |
|  | ... in the control | 4.29 (4.29 to 4.96) | 3.28 (3.02 to 24.8) |
|  | small put p99, ms | 9.21 (8.7 to 12.4) | 8.77 (8.77 to 65.3) |
|  | ... in the control | 7.23 (7.1 to 8.26) | 9.21 (7.2 to 62) |
|  | least class delivered, % | 100 (99.9 to 100) | 99.9 (99.4 to 99.9) |
|  | CPU, s/GB | 23.4 (20.9 to 28.6) | 11.9 (11.2 to 14.2) |
|  | gateway peak, MiB | 81.9 (81.6 to 82.6) | 85.4 (85 to 88.7) |
| `farm-peak` | small get p99, ms | 13.8 (12.1 to 55) | 5.79 (4.64 to 19.6) |
|  | ... in the control | 4.96 (4.93 to 5.54) | 2.9 (2.75 to 7.17) |
|  | small put p99, ms | 23.6 (22 to 120) | 18.6 (13.7 to 67.6) |
|  | ... in the control | 8.26 (7.52 to 9.21) | 7.49 (6.91 to 20.2) |
|  | least class delivered, % | 99.8 (99.5 to 99.8) | 99.8 (99.8 to 100) |
|  | CPU, s/GB | 9.25 (8.94 to 9.26) | 6.62 (6.01 to 6.76) |
|  | gateway peak, MiB | 62.2 (61.2 to 78.6) | 53.5 (53.1 to 65.4) |
| `one-connection` | small get p99, ms | 5.98 (5.6 to 7.9) | 5.6 (5.12 to 5.82) |
|  | ... in the control | 6.53 (5.76 to 9.47) | 5.79 (5.21 to 7.1) |
|  | small put p99, ms | 9.79 (8.45 to 11.9) | 10.4 (9.21 to 11.1) |
|  | ... in the control | 8.64 (8.38 to 13.2) | 11.2 (9.54 to 13.8) |
|  | `bulk-get`, MB/s | 427 (350 to 447) | 730 (685 to 767) |
|  | ... in the control | 416 (355 to 463) | 682 (630 to 726) |
| `small-put` | CPU, us an operation | 917 (864 to 991) | 580 (533 to 586) |
|  | operations a second | 13335 (8445 to 13414) | 16249 (15959 to 17219) |
| `small-get` | CPU, us an operation | 266 (261 to 325) | 134 (134 to 172) |
|  | operations a second | 47081 (23784 to 48209) | 74274 (44301 to 78251) |
| `bulk-put` | CPU, s/GB | 15.2 (13.7 to 24.6) | 10.3 (8.66 to 11.5) |
|  | MB/s | 662 (363 to 734) | 676 (527 to 745) |
| `bulk-get` | CPU, s/GB | 4.68 (4.56 to 5.02) | 3.42 (3.25 to 5.86) |
|  | MB/s | 2452 (1928 to 2947) | 3137 (719 to 3518) |

CPU fell by a quarter to a half everywhere. Small puts in `farm-mix` have hardly improved, `bulk-put` moves no more than it did, and on one connection small puts are slower, beside two thirds more bulk.

The other workloads were run once each, earlier, alternating with `bbbd997`, which has part of the work on speed. None had a wrong answer.

| | | Baseline, `eff39bb` | `bbbd997` |
|---|---|---|---|
| `farm-mix` in 256 MiB | small get and put p99, ms | 6.88, 11.8 | 2.99, 8.57 |
| | CPU, s/GB; gateway peak, MiB | 33.7; 76 | 20.8; 80 |
| `one-connection` (8 s) | small get p99, ms (control) | 5.89 (5.92) | 4.93 (5.09) |
| | small put p99, ms (control) | 8.96 (9.28) | 9.6 (9.54) |
| | `bulk-get`, MB/s (control) | 440 (415) | 400 (388) |
| | gateway peak, MiB | 47 | 47 |
| `storm`, 2 gateways | 99% and all reconnected, s | 0.54, 0.56 | 0.54, 0.55 |
| | small get and put p99, ms | 383, 1,253 | 138, 598 |
| | gateway peak, MiB | 395 | 353 |
| `farm-full`, 8 gateways | streams open | 303,447 | 293,863 |
| | small get p99, ms (control) | 13,500 (9.21) | 79.4 (4.38) |
| | small put p99, ms (control) | 15,270 (18.7) | 1,343 (11.6) |
| | least class delivered, % | 16 | 98 |
| | gateway peak, MiB | 431 | 315 |

The baseline collapses under `farm-full`. [The journal](../replaced/first-version-at-scale.md) has a later run of it, and that version's runs on many machines.

## When a machine fails

`python3 -m bench.compare endure -- --scale 0.6`, once. No run had an error or a wrong answer, and each delivered 99.7% or more. The p99 is in ms:
before the fault, in the next five seconds, and after them. At full scale this disk [mostly could not keep up](../pacing-repair.md).

| Fault | Gets | Puts | Longest wait, ms | Repair, MB/s |
|---|---|---|---|---|
| storage node killed | 5.8, 5.1, 5.7 | 14, 13, 17 | 37 | 232 |
| storage node paused | 5.3, 5.9, 5.6 | 14, 14, 17 | 40 | 96 |
| gateway killed | 6.2, 4.4, 4.7 | 18, 11, 13 | 38 | |
| gateway paused | 5.6, 606, 4.0 | 16, 618, 11 | 770 | |
| one slow disk | 5.1, 6.0, 6.3 | 15, 24, 26 | 73 | |
| catalog leader killed | 5.9, 709, 6.0 | 17, 721, 26 | 913 | |
| catalog leader paused | 6.0, 737, 6.6 | 19, 741, 21 | 856 | |

## Away from the standard workloads

One run each, with no error or wrong answer.

**Hot keys cost nothing more on one gateway.** `hot-keys` (6 s) overwrites twelve names while they are read. Gets and puts had a p99 of 4.6
and 20.7 ms, at 17.1 CPU-s/GB. With 8,400 names it was 4.8 and 21.2 ms, at 18.5. This does not test gateways that race for a name.

**Cold reads are as little as half as fast.** A memory cgroup held the six storage nodes and their page cache to 600 MiB in all. The host may still
have cached the virtual disk, so a real one could be slower.

| | Data, one copy | Not limited | In 600 MiB | Read from the disk then |
|---|---|---|---|---|
| `bulk-get` | 1.7 GB | 3,522 MB/s, 3.43 s/GB | 1,784 MB/s, 5.25 s/GB | 8.0 GB |
| `small-get`, with 40,000 of 32 KiB | 1.3 GB | 56,116 a second, p99 4.6 ms, 208 us | 34,654 a second, p99 13 ms, 384 us | 4.7 GB |

**Sizes have steps, but no cliff.** `python3 -m bench.compare alone` gives one stream's median time in ms, at each boundary and one byte past it:

| | 16 KiB | 256 KiB | 1 MiB | 32 MiB |
|---|---|---|---|---|
| put | 3.1, 3.2 | 4.5, 5.9 | 8.9, 8.8 | 54, 68 |
| get | 0.66, 0.64 | 1.4, 2.0 | 4.8, 4.4 | 45, 47 |

## What observability costs

The aim is under 3% of CPU, and runs differ by more than that. So we profiled the servers for 6 s, in a build with frame pointers and line
tables, while `keelhaul top` ran and every node was scraped every 2 s, where 15 is usual. A sample counts if its innermost frame of our own,
inlined or not, is in metrics, stream activity, waits, timings, the census, tokens or tenants' limits, or if it is in Prometheus or logging code.

| Share of samples, % | `farm-mix` | `small-get` |
|---|---|---|
| the Rust servers | 0.66 | 2.0 |
| the catalog's members | 0.70 | 0.20 |
| every other clock read, whatever it was for | 0.49 | 0.63 |
| samples | 13,187 | 28,867 |

A profile shows the time in that code, and not what it costs other code in cache misses, nor bookkeeping that is written in other modules.
About 30% of the samples had no frame of our own, and count as other work. TLS is not counted as a cost of security: it is in the limit.

Runs with and without those two watchers show no cost, but could not show one of 3%:

| By round | Not watched | Watched |
|---|---|---|
| `farm-mix`, s/GB | 11.6, 13.2, 12.8 | 11.8, 12.9, 11.7 |
| ... small get p99, ms | 3.4, 7.3, 4.4 | 3.6, **167**, 3.3 |
| ... small put p99, ms | 8.8, 20, 12 | 9.2, **750**, 8.9 |
| ... gateway peak, MiB | 84, 84, 85 | 94, 169, 89 |
| `small-get`, us an operation | 129, 169, 129 | 115, 133, 122 |

During that one slow run the host took 3.5 cores from the VM. The baseline and SeaweedFS were about as slow in the minutes before it.

## 20,000 thumbnails

From start to exit, at `9836cdc`, with the files in the page cache and each tool on 8 cores. rclone was told to compare nothing and read
nothing back, so that it sends one request a file.

| | At a time | Seconds |
|---|---|---|
| `keelhaul cp -r` | 256, its default | 1.64 (1.54 to 1.82) |
| rclone 1.75 to Ceph RGW | 128 | 12.9 (one run) |
| aws CLI 1.46 to Ceph RGW | 128 | 101 (one run) |

## Beside the peers

Each system gets the same cores, disk and load generator, and they take turns. The peers are spoken to in S3, with a
connection for each stream; [bench/compare/systems](../../bench/compare/systems) has every setting. They are spared TLS between their own nodes, which Keelhaul
pays for. Ceph is Debian 12's, several releases old, and neither peer was tuned by an expert. **Ceph fails `farm-mix`:** it delivered as
little as 1% of a class, so its latencies there measure a growing queue, and a ratio would mean nothing. It fell behind on `one-connection`
too, but there it also refused the stalled uploads as too large, so that run is no fair comparison.

Commit `6003a7b`, but `76f2641` on another VM for `farm-peak` and `one-connection`, 2027-01-01, 3 rounds, on one machine (AMD EPYC, 125 GiB) over loopback, with one disk. Servers had 24 cores and the client 8. Keelhaul's gateways had 1GiB each. **Not the standard runs:** `--duration 10s` for the mixed workloads and `4s` for the others, one round of `farm-peak` and `one-connection`, no control for the peers, a fixed order, no `storm`, and only the figures below were kept.

Each cell is the median of the rounds, then their range. No run is left out. An operation that fails waits longer than the run, so a percentile of that size means failures. A gateway's memory is resident plus kernel socket memory, of the largest gateway.

- **Keelhaul** (keelhaul 0.1.0): 6 storage nodes, 2 catalog shards of 3 members, 3 copies, TLS on every hop, synced.
- **Ceph RGW** (ceph version 16.2.15): 1 monitor, 3 BlueStore OSDs on sparse files, 3 copies, synced. TLS to clients only, and no authentication inside. Request limit raised, request timeout and logging off.
- **SeaweedFS** (SeaweedFS 4.48): 1 master, 3 volume servers, 1 filer, 3 copies. **It does not sync**, so its writes are not durable when they are answered. TLS to clients only. Telemetry, upload and download limits and idle timeouts off.

![small-reads](first-version/small-reads.svg)

![small-writes](first-version/small-writes.svg)

![cost-of-an-operation](first-version/cost-of-an-operation.svg)

![cost-of-a-byte](first-version/cost-of-a-byte.svg)

![gateway-memory](first-version/gateway-memory.svg)

### The limit

| | CPU, s/GB |
| --- | --- |
| one end of bare TLS | 0.865 (0.79 to 0.87) |
| a disk write | 0.121 (0.1 to 0.139) |
| a disk read | 0.122 (0.096 to 0.135) |
| an upload: 7 ends and 3 writes | 6.42 (5.83 to 6.51) |
| a download: 3 ends and a read | 2.72 (2.47 to 2.75) |

### farm-mix

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| small get p50, ms | 1.32 (1.25 to 5.09) | 8159 (7766 to 9175) | 2.78 (2.65 to 3.57) |
| small get p99, ms | 3.6 (3.15 to 24.7) | 12059 (11403 to 13042) | 9.79 (9.41 to 11.5) |
| ... in the control | 3.28 (3.02 to 24.8) |  |  |
| small put p50, ms | 4.64 (4.32 to 17.3) | 9568 (9568 to 9896) | 5.18 (5.09 to 6.43) |
| small put p99, ms | 8.77 (8.77 to 65.3) | 14156 (14156 to 14418) | 15.6 (14.7 to 18.9) |
| ... in the control | 9.21 (7.2 to 62) |  |  |
| least class delivered, % | 99.9 (99.4 to 99.9) | 27.9 (6.69 to 32.5) | 99.9 (99.4 to 100) |
| server CPU, s/GB | 11.9 (11.2 to 14.2) | 17.6 (12.2 to 18.8) | 15 (13.8 to 17) |
| gateway peak, MiB | 85.4 (85 to 88.7) | 22367 (19701 to 24657) | 10617 (9811 to 10861) |
| failed or unfinished | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |

### farm-peak

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| small get p50, ms | 1.44 | 12.7 | 5.79 |
| small get p99, ms | 5.05 | 88.1 | 217 |
| small put p50, ms | 6.53 | 114 | 12.9 |
| small put p99, ms | 17.9 | 692 | 119 |
| least class delivered, % | 99.7 | 100 | 99.7 |
| server CPU, s/GB | 6.61 | 11.6 | 12.5 |
| gateway peak, MiB | 53 | 1491 | 2514 |
| failed or unfinished | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |

### one-connection

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| small get p50, ms | 2.08 | 7733 | 2.37 |
| small get p99, ms | 5.76 | 12124 | 14.9 |
| ... in the control | 6.11 |  |  |
| small put p50, ms | 5.98 | 8389 | 4.51 |
| small put p99, ms | 11.3 | 11076 | 24.3 |
| ... in the control | 12.4 |  |  |
| least class delivered, % | 100 | 19.9 | 100 |
| bulk get, MB/s | 711 | 45.6 | 612 |
| ... in the control | 627 |  |  |
| server CPU, s/GB | 3.83 | 9.3 | 5.45 |
| gateway peak, MiB | 50 | 2859 | 2380 |
| failed or unfinished | 0 | 528 | 0 |
| wrong answers | 0 | 0 | 0 |

- Ceph RGW, round 1: 887 x `HTTP 400 EntityTooLarge` in stalled-put

### small-put

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| small put p99, ms | 15.5 (14.3 to 15.9) | 391 (279 to 446) | 34.3 (34 to 35.1) |
| operations a second | 16249 (15959 to 17219) | 1562 (1367 to 1841) | 7129 (6862 to 7551) |
| server CPU, us an operation | 580 (533 to 586) | 6119 (6034 to 6895) | 2699 (2524 to 2820) |
| failed or unfinished | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |

### small-get

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| small get p99, ms | 3.2 (3.09 to 6.46) | 18.4 (16.9 to 18.8) | 32.3 (31.4 to 34.3) |
| operations a second | 74274 (44301 to 78251) | 8957 (8615 to 9624) | 9183 (8761 to 9604) |
| server CPU, us an operation | 134 (134 to 172) | 1408 (1270 to 1432) | 1369 (1330 to 1444) |
| failed or unfinished | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |

### bulk-put

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| MB/s | 676 (527 to 745) | 568 (537 to 581) | 771 (741 to 841) |
| server CPU, s/GB | 10.3 (8.66 to 11.5) | 19.2 (18.8 to 20.3) | 26.8 (25.7 to 28.7) |
| failed or unfinished | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |

### bulk-get

|  | Keelhaul | Ceph RGW | SeaweedFS |
| --- | --- | --- | --- |
| MB/s | 3137 (719 to 3518) | 1885 (856 to 1930) | 4169 (1787 to 4585) |
| server CPU, s/GB | 3.42 (3.25 to 5.86) | 4.71 (4.18 to 5.09) | 3.89 (3.82 to 3.99) |
| failed or unfinished | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |
