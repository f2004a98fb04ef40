# Gateways spoke a batch protocol to etcd, and commits were batched at both ends

Most of an etcd member's CPU went on messages, and on the threads that they woke. So gateways spoke
a batch protocol to it in place of gRPC, and commits were batched both in each gateway and in the
member.

**Status:** decided in the first version. **Replaced** by [the catalog on Raft and
RocksDB](../catalog-on-raft.md), which still batches in both places.

## The problem

At the baseline (`eff39bb`) the catalog was most of a small operation's wait, and a third of all
CPU. `perf` showed little that was work. Half of a member's time was in system calls, 28% in context
switches alone, and 22% in Go's monitor thread, which wakes on any system call and then polls every
20 us. What costs is each *message*, and each thread that it wakes. (That profile was taken after
the first three changes below, so the baseline was worse.)

All figures are from one 8-core virtual machine that held the whole cluster (6 storage nodes, 2
shards) and the load, in runs of 3 to 6 s with 3,000 keys or fewer, taken alternately. `farm-peak`
had half its bulk, to fit. The host was noisy: the same run's CPU varied by a third and its p99 by a
factor of five. So cells list each run, CPU can be trusted to about a tenth, and small differences
in latency not at all. CPU is all six members', in us an operation.

## What changed

1. **Reads [ask a second member for its term](../catalog-reads.md),** and no longer go through Raft.
2. **A batch protocol in place of gRPC.** A connection carries one request at a time, so one
   goroutine reads, serves and writes, and on our side the task that asked reads the answer. The
   sockets use raw system calls, which leave the monitor thread asleep. gRPC remains for etcd's
   tools.
3. **No messages that only announce a commit.** They and their answers were four of a commit's
   eight. The next append or heartbeat carries the index.
4. **One commit request in flight** from each process, and **one log entry under way** in each
   member (below).
5. **A slow upload's commit waits for others to share a batch with,** for 1% of the time that the
   upload has taken and at most 25 ms. On `farm-mix` the noise hid any effect. Side by side, with
   about 100 slow puts a second added to the control, it took the CPU from 1,131 / 1,042 / 966 to
   899 / 811 / 763 us, and put p99 from 17 / 16 / 24 ms to 16 / 15 / 17.

| Workload | Baseline: CPU, us an operation | After: CPU | Baseline: get p50; p99, ms | After: get p50; p99, ms |
|---|---|---|---|---|
| `farm-mix`'s control, 660 a second | 1,587 / 1,666 / 1,781 | 800 / 819 / 955 | 1.1-1.3; 2.1-2.5 | 0.8-0.9; 1.4-2.0 |
| `farm-peak` | 1,283 / 1,361 / 1,351 | 824 / 818 / 717 | 2.5-4.0; 13-20 | 1.1-1.9; 7-11 |
| `small-get` | 54 / 53 / 60 | 14 / 15 / 21 | 2.8-3.2; 6.5-7.2 | 2.0-3.2; 4.8-8.7 |
| `small-put` | 339 / 355 / 307 | 277 / 239 / 201 | | |

A put's wait did not change (2.4 to 3.0 ms in the control). The later build also checksums every
row, which the baseline did not. With no storage nodes in the way
(`cargo bench -p keelhaul-catalog -- costs`, one run; the caller's CPU, then the members'):

| Operations in flight | Get, us | Put to a new name, us | Overwrite, us |
|---|---|---|---|
| 1 | 87 + 81, in 0.1 ms | 156 + 1,671, in 0.8 ms | 385 + 2,387 |
| 32 | 21 + 22 | 48 + 310 | 126 + 618 |
| 256 | 9 + 9 | 26 + 96 | 60 + 320 |

**Misses.** We wanted 200 us for a put in `small-put`, caller included, and the members alone take
200 to 280. And at low rates the cost only halved. Reads are now 5% of it; the rest is a round of
Raft, in which three processes each wake several threads and sync. Only fewer rounds, or a loop of
our own in place of etcd's, would reduce that.

## Where to batch

The gateway always sees its own queue; only the member sees all gateways'. Commit `15af566` has all
three designs behind switches: the gateway alone, the member alone (each operation is a request, 32
in flight, and the member joins commits into one entry), and both. With four gateways:

| Figure (CPU in us an operation) | Batched in the gateway | In the member | In both |
|---|---|---|---|
| `farm-mix`, CPU | 791 / 873 / 800 | 1,049 / 899 / 1,105 | 863 / 754 / 1,018 |
| its put p99, ms | 58 / 65 / 61 | 119 / 62 / 144 | 65 / 51 / 181 |
| `farm-peak`, CPU | 694 / 798 / 847 | 757 / 729 / 773 | 800 / 694 / 750 |
| its put p99, ms | 34 / 37 / 85 | 35 / 26 / 41 | 58 / 22 / 27 |
| `small-put`, CPU | 332 / 329 | 276 / 294 | 300 / 261 |
| the gateways' own CPU there | 204 / 207 | 223 / 241 | 217 / 194 |

We expected the gateway alone to be enough, since Raft already syncs waiting entries together. At
the farm's rates the three can hardly be told apart, because few requests meet anywhere. But under
load each gateway's batches shrink as gateways are added, and every entry still costs its own
messages and its own apply: joining them saved 15% with four gateways, and the farm has forty.
Batching only in the member loses that gain again in the gateways, which then pay for a request each
time. **We kept both** (`3648a79`). The runs with one gateway were spoilt by another run on the same
machine, and were not repeated; there, with one request in flight, the member has nothing to join.

One request in flight took `small-put` from 274 / 296 to 235 / 247 us, with no loss of speed.

## Tried, and not kept

| Idea | Gain in members' CPU | Why not |
|---|---|---|
| Send appends to one follower at once, and to the other with the next heartbeat or after 2 ms without an answer (`15af566`, removed in `6ff05c8`) | 9 to 17% in the control, 10% in `small-put` | No gain in latency, though one member syncs far less. A commit no longer takes the faster of two disks, and stays on two for 100 ms |
| One Go thread | 12 to 15% in the control | Reads would queue behind applies, scrubs and the collector |
| A timer slack of 1 ms, so that the monitor thread wakes less | 13 to 16% | For that thread alone it needs a privilege; for all, it also stretches the scheduler's own short sleeps |
| A 2 ms gap after a full batch | 7 to 9% in `small-put` | Adds to every wait under load, for little |
| `GOGC=400` | None beyond the noise, in one run | Memory |

The first three were also run side by side with their control, so that both had the same noise.

Overwrites still read first, but that read runs beside the chunk's write and now costs little. The
keeper took under 1% of a core in these runs, which end before its grace time does, so its
collection was not measured.

## Failures, and popular names

`farm-peak` with a quarter of its bulk and two gateways; the longest small operation, in ms, from
its real start. No attempt failed. One run each.

| Leader of | Killed: ms on its shard; on the other | Paused: ms on its shard; on the other |
|---|---|---|
| The root shard | 856; 38 | 863; 32 |
| The second shard | 517; 18 | 645; 20 |

With 128 puts in flight through one gateway, overwriting one name ran at 7,992 a second, 16 names at
7,020 and 3,000 names at 8,425, with a p99 of 28 to 34 ms (one run each). Through eight gateways,
with [their writes queued in the catalog](etcd-queued-writes.md) as *offers*, 64 puts in flight on
one name ran at 2,044 / 2,379 a second with a p99 of 66 / 43 ms (the baseline had 857 / 1,223 a
second, and 266 / 178 ms). With 512 in flight it was 4,434 / 7,987 a second and 618 / 87 ms (the
baseline had 4,561 / 4,939 a second, and 336 / 309 ms), so one run in two had the worse tail.
Without offers, eight processes that did nothing but overwrite one name had a p99 of 2 to 3 s on
this path, because the one that had won a race kept winning.

## Second round

We then took profiles on 16 quiet cores. In `small-put`, a third of a member went on applying: a
tree of protobuf messages for each commit, and a walk of etcd's index for each of five keys that did
not exist. In `small-get`, two fifths went on that index and on bbolt. And Go's monitor thread still
took a sixth, as each sync of the log wakes it.

1. **A batch goes into the log as it came,** as one put that the member unpacks. Members that cannot
   read that get the old form, so a rolling upgrade works.
2. **Memory in front of etcd:** a count of keys for each 32-bit hash, which shows that a key is
   absent, and 16 MiB of values. A read that it can answer does not wait for a flush.
3. **The monitor thread never sleeps,** so it never wakes to poll every 20 us. `schedtrace` has that
   effect, and needs no privilege. If both of a member's threads are in system calls, a read can now
   wait 10 ms for one to be replaced. We did not see that in a p99, and a third thread gained
   nothing.
4. **No second read request** leaves a gateway while one of four reads or more is in flight.

Members' CPU, each run listed, alternating with `3335ab0`:

| Figure | Before | With changes 1 and 2 | With 3 too | With 4 too |
|---|---|---|---|---|
| `small-put`, us an operation | 194 / 213 / 194 | 178 / 165 (disturbed) | 129 / 118 / 139 | |
| `small-get`, us an operation | 20.1 / 19.7 | | 11.7 / 11.6 | 8.0 / 8.4 |
| its p99, ms | 4.0 / 3.6 | | 3.2 / 3.3 | 3.0 / 3.2 |
| `farm-mix`'s control, cores | 0.72 / 0.72 | 0.73 / 0.74 | 0.63 / 0.55 | |
| `farm-peak`, cores | 1.34 | 1.32 | 0.97 / 0.95 | |
| its get and put p99, ms | 8.3, 33 | 8.2, 36 | 6.1, 26 / 7.6, 34 | |

**At the farm's rates the first two gain nothing.** A lone commit still costs the three members
about 3,000 us, nearly all of it waking threads, and a small put's wait has not changed.

| Tried, and not kept | Result |
|---|---|
| Always one read request in flight | 7.6 / 8.1 us, no better than change 4, and a lone read would wait for another |
| `GOGC=400` | No gain: 168 / 179 us against 178 / 165 |
| Writing zeros through the log's file beforehand, so that a sync changes no metadata | Beside `farm-peak`, a 1,200-byte sync had a p50 of 0.69 ms against 0.64, and a p99 of 6.9 against 7.4. This disk has no journal; one that has may differ |
