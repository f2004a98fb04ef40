# An etcd member was tuned to spend less CPU and to elect sooner

A member ran on two threads, broke a tied election in favour of the lower id, and compacted its
database only when that had grown by an eighth. Each of those replaced a default of Go or of etcd.

**Status:** decided in the first version. **Replaced** by [the catalog on Raft and
RocksDB](../catalog-on-raft.md). The etcd member no longer exists.

All figures are from the benchmarks in `catalog-node/e2e`: three members and the client on one
shared 32-core virtual machine, loopback, TLS, real syncs. Cells are single runs of 2 s, and CPU
figures differed by up to a quarter between repeats. CPU is the sum over the three members.

They went through etcd's gRPC. Gateways later used [a cheaper protocol](etcd-batch-protocol.md).

## Threads, and Go's garbage collector

Each cell gives the CPU for an operation in us, and then thousands of operations a second. A commit
has two comparisons and one put of 300 bytes. *Ballast* is memory that is allocated and never used,
so that Go's collector runs less often.

| Threads | Gets, 1 in flight | Gets, 64 in flight | Batches of 16 gets, 8 in flight | Commits, 1 in flight | Commits, 64 in flight | Batches of 16 commits, 8 in flight |
|---|---|---|---|---|---|---|
| 1 | 776; 1.7 | 76; 18 | 22; 64 | 2,531; 0.7 | 324; 5.9 | 131; 15 |
| **2** | 1,172; 1.4 | 113; 23 | 34; 78 | 3,164; 0.8 | 396; 10 | 150; 25 |
| 2, no ballast | 1,171; 1.4 | 114; 22 | 31; 82 | 3,078; 0.8 | 388; 10 | 134; 27 |
| 4 | 1,393; 1.3 | 134; 28 | 38; 102 | 3,516; 0.7 | 374; 15 | 134; 37 |
| 32 (Go's default), no ballast | 1,311; 1.4 | 211; 25 | 53; 89 | 3,724; 0.8 | 513; 14 | 175; 35 |

One thread is the cheapest, but its p99 with 64 commits in flight was 24 ms against 15, and a long
apply or collection would share that thread with the heartbeats. Two is the default; `threads`
changes it.

We expected the collector to matter on a small heap, and gave it 32 MiB of untouched ballast
(`51461a9`). It made no difference that we could measure, and is gone. A higher GOGC was not tried,
since a full shard's leader already holds 3 GiB.

What matters is the caller's batching: a lone read costs a round of heartbeats to both followers,
over thirty times the cost of a read in a busy batch. Reads on a lease would skip that round, but a
paused leader would then answer from old state.

## Elections

These are the times from a signal to the leader until the next write was saved through a follower.

| Heartbeat / election timeout, ms | Idle CPU of a member | SIGKILL: median, worst | SIGSTOP: median, worst | SIGTERM: median, worst | Trials |
|---|---|---|---|---|---|
| 50 / 500 | 2.8% | 0.84, 1.90 s | 0.83, 1.12 s | 9, 10 ms | 15 |
| 100 / 500 | 1.8% | 0.85, 1.00 s | 0.74, 1.54 s | 9, 10 ms | 15 |
| **100 / 500, with the tie-break** | 1.9% | 0.80, 1.11 s | 0.79, 1.10 s | not run | 40 |

Faster heartbeats gained nothing. We put the worst cases down to split votes: the two survivors
stand in the same term, and both wait out another timeout. Now the one with the lower id stands
again as soon as it sees its rival's request, and the long cases are gone.

About 0.2 s of each figure is the write that was forwarded to the dead leader. etcd lets that hang
for six seconds; we end it 200 ms after the next election, as "outcome unknown".

With the three members, the client and four busy loops on two cores, the whole cost benchmark ran
with no election after the first.

## A stale answer in stock etcd

A transaction with comparisons but no operations is answered from local state. With our check for
that removed, `TestP4h_APausedMemberGivesNoStaleAnswer` fails on a member that has just woken. Such
a transaction now waits for a linearizable read first.

## Compaction

etcd's compaction reads the whole database however little it frees, so a fixed period would cost in
proportion to the shard's size. The leader looks every 60 to 90 s, at random so that shards stay out
of step, and compacts when the database has grown by an eighth, or after 60 looks. At first it
measured growth from just after a compaction, and so overlooked the writes of the last period; a
test that took 20 s instead of 3 showed that.

With 5 million keys, on a machine that other work had overloaded, a compaction took 101 s
(`BenchmarkCompaction`). Meanwhile no commit failed, but their p99 rose from 9 to 43 ms and the
worst wait from 38 to 233 ms. That is more than we would like, and is why a shard that is not
growing compacts only about once an hour. Smaller batches were not tried.
