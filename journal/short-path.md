# The short path: waking a small request as seldom as it has hops

Connections, requests and the task that drives Raft run in *slices*: a thread runs one task, then the tasks that it woke, for up to 100 us, and only then shares
what is left with other threads. A thread that has finished a sync writes the replies itself. The gateway is now woken about once for each hop of a small request.
At the farm's rate, a get costs 5 to 10% less CPU than in `01ce931`, and a put a quarter less. We had aimed for half, and this entry says why that is out of
reach.

**About the figures.** They are from two VMs of 8 cores (AMD EPYC), each running a whole cluster and its clients: one gateway of 8 threads, 6 storage nodes, 2 shards
of three members. The hosts were shared. In some minutes they took three of the eight cores away, and the same run's CPU moved by a third. So at the farm's rate,
where a cluster needs half a core, the builds being compared **ran at the same time** on one VM. Their ratio then stayed within a few percent. Heavier loads
ran in turn. Runs were of 2 to 6 s, with 3,000 thumbnails. Latencies are given only for runs in which the host took less than a fifth of a core.

## The problem

One of the farm's gateways sees 480 small gets and 180 small puts a second. At that rate nothing is batched, and every thread is asleep when its next message comes.
We counted context switches for each operation, thread by thread, just after the catalog moved to Raft. (That first count was on a busy machine of 32 cores.)

| | Gateway | Storage: links | ... syncs | Catalog: clients | ... Raft | ... syncs |
|---|---|---|---|---|---|---|
| A get's hops | 3 or 4 | 1 | | 2 | | |
| Before | 6.9 | 1.1 | | 2.7 | 1.5 | |
| After | 3.0 to 3.6 | 1.1 | | 2.4 | 0.9 | |
| A put's hops | 5 | 3 | 3 | 1 | 5 | 3 |
| Before | 8.1 | 6.2 | 10.8 | 4.2 | 12.7 | 11.3 |
| After | 4.7 to 6.6 | 3.7 | 11.5 | 2.3 | 6.3 | 11.5 |

Idle work is included, and is all of Raft's column for a get. A sync is nearly four switches, since its thread also sleeps for each request to the disk.
The excess had five causes.

1. **Tokio wakes a second worker whenever two tasks are ready,** and that worker wakes a third when it finds work. A put makes three links ready at once.
2. **`FuturesUnordered` wakes its own task** whenever it has polled all its futures. With one to three of them, as in a hedged read, that is nearly always.
   Tokio takes it for a yield, and wakes another worker. `SmallUnordered` replaces it there.
3. **A thread that had synced woke another to write the reply,** in storage nodes and in catalog members.
4. **Credit cost packets.** The window of a link between members followed its rate down to a block or two, so most Raft messages drew a WINDOW_UPDATE. Those
   links now keep 32 blocks. A stream slot that is granted on a guess now waits for a frame that is leaving anyway.
5. **Raft's clock woke every member 40 times a second.** Ticks that send nothing and decide nothing are now counted at the next wake-up.

## The options

Commit `004765a` has them all, chosen by environment variables, and `3ee7ba0` removed the losers. Each has the cures for causes 2, 4 and 5. Cells are all servers'
CPU for one operation, in us, in three runs; a column is one run of all its builds together. Slices were then of 200 us.

| A get | | | | Gateway's switches |
|---|---|---|---|---|
| `01ce931` | 803 | 940 | 1,109 | 6.0 |
| Plain tokio tasks | 792 | 917 | 1,055 | 5.7 |
| Slices, with each task that a look at the sockets wakes in a slice of its own | 748 | 875 | 1,005 | 4.3 |
| **Slices, with those tasks in one** | 692 | 800 | 941 | 3.0 |

| A put | | | | All switches |
|---|---|---|---|---|
| `01ce931` | 4,913 | 5,284 | 5,420 | 63 |
| Plain tokio tasks | 3,828 | 4,180 | 4,309 | 52 |
| **Slices** | 3,480 | 3,770 | 3,950 | 42 |

| A put, with slices | | | | All switches |
|---|---|---|---|---|
| Replies are written by the thread that serves the link | 3,269 | 3,710 | 4,383 | 49 |
| **... by the thread that synced** | 3,013 | 3,437 | 3,986 | 41 |
| ... and a client's thread also runs Raft's driver | 3,004 | 3,448 | 3,978 | 41 |

**The length of a slice is the real trade-off.** During a slice no other thread can take its tasks, and perhaps none is looking at the sockets. In `farm-mix`:

| | Get p50, ms | Get p99 | Put p99 | A plain sync's p99 | CPU, s/GB | A get alone, us |
|---|---|---|---|---|---|---|
| `01ce931` | 0.98, 0.84 | 4.3, 4.9 | 8.8, 9.3 | 1.9, 1.8 | 7.5, 6.8 | |
| Plain tokio tasks | 0.95 | 3.5 | 7.2 | 1.9 | 7.1 | |
| Slices of 200 us | 1.22, 0.96, 1.27 | 4.1, 3.3, 4.5 | 7.8, 6.4, 9.2 | 1.5, 1.6, 2.3 | 6.6, 5.8, 6.7 | 767 |
| Slices of 80 us, which start with four tasks at most, not eight | 0.90, 1.19, 0.86 | 3.1, 4.7, 3.0 | 6.1, 9.3, 5.1 | 1.5, 2.0, 1.5 | 6.4, 7.2, 6.0 | 800 |

The differences are near the noise, but the shorter slice had the better waits in the quietest runs, for 4% more CPU on a lone get. Waiting comes first, so we took 100 us.

## Where it ended

These are of `0c922c6` over `01ce931`, so they include the catalog on Raft and the clients' bursts. The flat-out rows are medians of five runs in turn, while the
host took one or two cores.

| | `01ce931` | Now | Ratio | Aim |
|---|---|---|---|---|
| A get at the farm's rate, us | 946, 1,063, 991 | 861, 1,007, 922 | 0.93 | 0.5 |
| A put, us | 4,419, 4,903, 4,772 | 3,323, 3,642, 3,577 | 0.75 | 0.5 |
| Both: put p99, ms (a plain sync's) | 5.6 (1.2), 5.5 (1.0) | 4.2 (0.8), one quiet run | 0.76 | 0.67 |
| `farm-mix`: get p99, ms | 4.8 | 6.0, 7.6 | | 2.7, which is the control's and 1 |
| ... put p99 (a plain sync's) | 11.8 (2.9) | 10.0 (2.4), 11.6 (3.1) | | 5.2 |
| A quarter of `farm-names`, us an operation | 640, 613, 639 | 604, 502, 609 | 0.95 | 0.5 |
| ... get and put p99, ms, in the quiet run | 55 and 328 | 25 and 37 | 0.46 and 0.11 | 0.1 |
| `small-get`, us | 112 | 120 | 1.07 | 0.7 |
| `small-put`, us | 646 | 551 | 0.85 | 0.6 |
| `bulk-get`, s/GB | 2.04 | 2.27 | 1.11 | 1 |

Every aim was missed, and three figures were worse than before.

- `small-get` also lost a sixth of its throughput. Its excess is all in the catalog, which reads RocksDB where the old member had a cache.
- With slices alone, `bulk-get` had cost 1.61 s/GB against 1.59. We did not find which later change added the rest, or whether it is the host.
- Before the bursts, and in shorter runs, the get p99 of `farm-mix` was 3.0 ms in the quietest runs. Slices do not seem to be the cause: slices of 20 us gave 7.7 ms against 5.4, for 12% more CPU.

## One task begins a slice

On an idle 32-core VM the get p99 of `farm-mix` had really got worse. In three runs in turn, it was 4.5, 4.8 and 4.6 ms against 3.9, 3.4 and 4.0 for `01ce931`, and with three storage nodes, which do not code, 4.6 to 4.7 against 3.2 to 3.5.
It was so in every second, so the uploads' first wave was not the cause. The median had risen too, from 1.3 ms to 1.7. We then changed one thing at a time, in runs of 10 s. The host disturbed the end of the first round, which is in brackets.

| | Get p50, ms | Get p99, ms | CPU, s/GB |
|---|---|---|---|
| `01ce931` | 1.22, 1.47, 1.45 | 3.4, 3.7, 3.7 | 10.7, 12.8, 12.8 |
| Up to four tasks begin a slice, as above | 1.53, 1.96, 1.96 | 4.0, 5.0, 5.1 | 7.4, 8.8, 8.7 |
| ... with the old client, which sends no bursts | 1.60, 1.75, 1.67 | 3.4, 3.8, 3.9 | 11.8, 12.6, 12.0 |
| No slices: a tokio task for each wake-up | 1.38, 1.70, 1.66 | 3.7, 4.4, 4.5 | 7.7, 9.1, 9.1 |
| **One task begins a slice** (`d859e58`) | (1.83), 1.65, 1.55 | (30), 4.2, 3.8 | (6.7), 8.8, 8.3 |

So there were two causes. The clients' bursts lengthen the tail, but they save over a quarter of the CPU and make coding possible, so they stay. And the tasks that one look at the sockets wakes belong to different requests, so putting them in one slice
made a small request wait for bulk while other threads slept. Each now begins a slice of its own, which also deleted the code that collected them. `farm-mix` costs no more for it, but by the table above a lone get costs about 8% more.

*A wrong guess:* we first blamed long steps, during which no thread looks at the sockets, and woke a second thread before encrypting or decrypting 32 KiB or more. The p99 was 4.5, 3.8 and 4.4 ms against 4.5, 4.0 and 4.2, for up to a seventh more CPU.
Thresholds of 8 and 128 KiB did no better. None of these variants was committed.

[The figures of the result](../docs/benchmarks/small-operations.md) replace those above. `bulk-get` is no dearer than it was. `small-get` flat out is, by a sixth, and not only in the catalog: that takes about a seventh of a get's CPU, of which RocksDB's search of its
memory table is the largest part. We suspected this change of the rest, and were wrong. [With and without it](cluster-simulator.md#what-the-seams-cost), a get cost 139 and 142 us, at 62,000 and 57,000 a second.
It is a put flat out that pays for it, with a tenth more CPU. Why gets flat out are slower than in `01ce931` is still not known.

## Why half is out of reach

A program of ten lines that only answers 100 bytes over loopback costs 44 to 84 us for each answer at 100 a second on these VMs. A get is six wake-ups at the least, so its
floor is 260 to 500 us, and half of the old cost is 400 to 470. A put's six syncs alone cost about 1,000 us. A fifth of what a get is charged is idle work.

The rest is code running with cold caches: the same get costs ten times less when the core has just served another. Over half of the time is in user space, and
even flat out no line of ours has more than 1.3% of the gateway's. So only fewer hops would change much, and each hop stands for a promise: the witness for reads with no lease,
and the third copy for slack.

Flat out, the gateway spends 23 us on a get with one thread, 40 with two and about 50 with eight, since a request and its three connections move between cores.
Long slices come near the first figure, but they lose up to a quarter of the throughput, and bring the waits of one thread.

## What gained too little

| | Measured | |
|---|---|---|
| Sending entries to one follower at once, and to the other every 50 ms | A put 16% cheaper in the catalog, and up to 8% in all | A commit could then wait for one slow disk, so it needs a timer to hedge, and leaves less slack |
| Followers that apply entries only at their ticks | 5% in the catalog, and 2% in all | More state in each member |
| Filling the Raft log's files with zeros | Under 5% of the catalog's CPU, and no shorter wait, with and without a journal | In `004765a` |
| One batch of reads in flight to a shard, in place of two | 7 to 14% of `small-get` flat out, within the noise | One read from a shard's disk would hold up all the others |
| Letting a slice run on while only one task waits | 2% of a get | |
| Rounding the connections' timers to 16 ms, so that they share wake-ups | Nothing | |
| Huge pages for the program's code | 7 to 16% worse | |
| Full link-time optimisation, with one code unit a crate | 4 to 8% at the farm's rate, and 11% flat out | The build takes more than twice as long |

Only the third was committed; the others were a few lines each.

## One rule for batching

Work is sent at once if nothing is under way, and otherwise with whatever else has queued when that ends. So it is for a connection's writes, a chunk's appends, a
storage node's syncs, the batches to a shard, Raft's entries and the log's syncs. No small operation waits for another to join it.

Two short waits remain, and both are for a small body's *own* bytes, without which it could not end anyway: 5 ms in the Rust client for a source that is not yet
ready, and 10 ms in the gateway for an end mark. With a source that gives 20 MB/s, in one run of all four together:

| | CPU for a put, us | The gateway's part | The client's cores |
|---|---|---|---|
| **Both** | 3,602 | 645 | 0.10 |
| Only the client's | 3,593 | 655 | 0.09 |
| Only the gateway's | 3,671 | 743 | 0.14 |
| Neither | 4,102 | 852 | 0.13 |

The gateway's is for clients that do not wait. The client's also lets a short body of unknown size take a reserved slot.

## What we had wrong

- We expected a request's task, boxed futures and timers to be the cost, and meant to build a path without them. In the profile they are a few percent, so we did not.
  Nor does a request write its socket itself: the driver runs next on the same thread, which costs as little and keeps the batches.
- We expected huge pages to help, since the profile was so flat. But they gave each process its own copy of the code, and the nodes of one machine no longer shared it in the caches.
- The first version dropped a task in the call that woke it, if its runtime had ended. That caller may hold the lock which the task needs as it ends.
  Such tasks are now dropped on a thread of their own, so they end just after their runtime and not with it.

A slice ends by the real clock. A simulator that replays whole clusters will have to end it by a count of tasks.
