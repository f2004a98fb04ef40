# A task runs on the thread that woke it

At ordinary rates, most of a small operation's CPU goes on waking threads. So a thread runs one
task, and then the tasks which that one woke, for up to 100 us, and only then shares what is left
with other threads; we call such a run a *slice*. A gateway is now woken about once for each message
that a small request brings it.

**Status:** decided in the second version, and still in force. [Slices that move no bulk](light-slices.md) are now longer. It covers connections, requests and
the task that drives Raft. The same work led to [replies from the thread that
synced](replies-after-a-sync.md) and to [one rule for batching](batch-without-waiting.md). [What all
of that gained](cost-of-small-operations.md) was far less than we had aimed for.

**About the figures.** They are from two VMs of 8 cores (AMD EPYC), each running a whole cluster and
its clients: one gateway of 8 threads, 6 storage nodes, and 2 shards of three members. The hosts
were shared. In some minutes they took three of the eight cores away, and the same run's CPU moved
by a third. So at the farm's rate, where a cluster needs half a core, the builds being compared
**ran at the same time** on one VM. Their ratio then stayed within a few percent. Heavier loads ran
one after another. Runs were of 2 to 6 s, with 3,000 thumbnails. Latencies are given only for runs
in which the host took less than a fifth of a core.

## The problem

One of the farm's gateways sees 480 small gets and 180 small puts a second. At that rate nothing is
batched, and every thread is asleep when its next message comes. We counted context switches for
each operation, thread by thread, just after the catalog moved to Raft. (That first count was on a
busy machine of 32 cores.)

The first row of each half of the table is the operation's *hops*: the messages or syncs that a
thread has to be woken for, and so the least that it can cost. The other rows are the context
switches that we counted, before and after all the changes that are listed below.

| Context switches | Gateway | Storage nodes: network threads | Storage nodes: syncing threads | Catalog: threads for clients | Catalog: Raft's threads | Catalog: syncing threads |
|---|---|---|---|---|---|---|
| A get's hops | 3 or 4 | 1 | | 2 | | |
| Before | 6.9 | 1.1 | | 2.7 | 1.5 | |
| After | 3.0 to 3.6 | 1.1 | | 2.4 | 0.9 | |
| A put's hops | 5 | 3 | 3 | 1 | 5 | 3 |
| Before | 8.1 | 6.2 | 10.8 | 4.2 | 12.7 | 11.3 |
| After | 4.7 to 6.6 | 3.7 | 11.5 | 2.3 | 6.3 | 11.5 |

Idle work is included, and is all of Raft's column for a get. A sync is nearly four switches, since
its thread also sleeps for each request to the disk. The excess had five causes.

1. **Tokio wakes a second worker whenever two tasks are ready,** and that worker wakes a third when
   it finds work. A put makes three connections to storage nodes ready at once. Slices are the
   remedy.
2. **`FuturesUnordered` wakes its own task** whenever it has polled all its futures. With one to
   three of them, as when a read may go to a second node, that is nearly always. Tokio takes it for
   a yield, and wakes another worker. Our `SmallUnordered` replaces it there.
3. **A thread that had synced woke another to write the reply,** in storage nodes and in catalog
   members. [It now writes the reply itself](replies-after-a-sync.md).
4. **Granting credit cost packets.** A connection between catalog members carries few bytes, so its
   window shrank to a block or two, and most Raft messages were answered by a WINDOW_UPDATE frame.
   Those connections now keep 32 blocks. A stream slot that nobody has asked for yet is now granted
   only along with a frame that is leaving anyway.
5. **Raft's clock woke every member 40 times a second.** Ticks that send nothing and decide nothing
   are now counted at the next wake-up.

## The options

Commit `004765a` has them all, chosen by environment variables, and `3ee7ba0` removed the losers.
Each has the remedies for causes 2, 4 and 5. Slices were then of 200 us. The tables give all
servers' CPU for one operation, and in each run all the builds ran at the same time.

| A get | Run 1, us | Run 2, us | Run 3, us | The gateway's context switches |
|---|---|---|---|---|
| `01ce931` | 803 | 940 | 1,109 | 6.0 |
| Plain tokio tasks | 792 | 917 | 1,055 | 5.7 |
| Slices: each task that one poll of the sockets wakes begins its own | 748 | 875 | 1,005 | 4.3 |
| **Slices: the tasks that one poll wakes share one** (chosen at first) | 692 | 800 | 941 | 3.0 |

| A put | Run 1, us | Run 2, us | Run 3, us | All servers' context switches |
|---|---|---|---|---|
| `01ce931` | 4,913 | 5,284 | 5,420 | 63 |
| Plain tokio tasks | 3,828 | 4,180 | 4,309 | 52 |
| **Slices** | 3,480 | 3,770 | 3,950 | 42 |

## How long a slice should be

This is the real trade-off. During a slice no other thread can take its tasks, and perhaps none is
polling the sockets. These runs are of `farm-mix`, apart from the last column.

| Build | Get p50, ms | Get p99, ms | Put p99, ms | A plain sync's p99, ms | CPU, s/GB | CPU for a get with no other load, us |
|---|---|---|---|---|---|---|
| `01ce931` | 0.98, 0.84 | 4.3, 4.9 | 8.8, 9.3 | 1.9, 1.8 | 7.5, 6.8 | |
| Plain tokio tasks | 0.95 | 3.5 | 7.2 | 1.9 | 7.1 | |
| Slices of 200 us | 1.22, 0.96, 1.27 | 4.1, 3.3, 4.5 | 7.8, 6.4, 9.2 | 1.5, 1.6, 2.3 | 6.6, 5.8, 6.7 | 767 |
| Slices of 80 us, which start with four tasks at most, not eight | 0.90, 1.19, 0.86 | 3.1, 4.7, 3.0 | 6.1, 9.3, 5.1 | 1.5, 2.0, 1.5 | 6.4, 7.2, 6.0 | 800 |

The differences are near the noise, but the shorter slice had the better waits in the quietest runs,
for 4% more CPU on a lone get. Short waits matter more than CPU, so we took 100 us.

## One task begins a slice

We later reversed the choice in the first table of options. On an idle 32-core VM, the get p99 of
`farm-mix` had got worse. In three alternating runs it was 4.5, 4.8 and 4.6 ms, against 3.9, 3.4 and
4.0 ms for `01ce931`. With three storage nodes, which are too few for erasure coding, it was 4.6 to
4.7 ms against 3.2 to 3.5. It was worse in every second of a run, so the cause was not that all
uploads begin together. The median had risen too, from 1.3 ms to 1.7.

We then changed one thing at a time, in runs of 10 s. The host disturbed the end of the first round,
whose figures are in brackets.

| Build | Get p50, ms | Get p99, ms | CPU, s/GB |
|---|---|---|---|
| `01ce931` | 1.22, 1.47, 1.45 | 3.4, 3.7, 3.7 | 10.7, 12.8, 12.8 |
| Up to four tasks begin a slice, as above | 1.53, 1.96, 1.96 | 4.0, 5.0, 5.1 | 7.4, 8.8, 8.7 |
| ... with the old client, which sends no bursts | 1.60, 1.75, 1.67 | 3.4, 3.8, 3.9 | 11.8, 12.6, 12.0 |
| No slices: a tokio task for each wake-up | 1.38, 1.70, 1.66 | 3.7, 4.4, 4.5 | 7.7, 9.1, 9.1 |
| **One task begins a slice** (`d859e58`) | (1.83), 1.65, 1.55 | (30), 4.2, 3.8 | (6.7), 8.8, 8.3 |

So there were two causes. First, clients now send slow uploads in [bursts](bursts.md), which
lengthen the tail. But bursts save over a quarter of the CPU and make coding possible, so they stay.
Second, the tasks that one poll of the sockets wakes belong to different requests. Putting them in
one slice made a small request wait for a large transfer while other threads slept. Each now begins
a slice of its own, which also deleted the code that collected them. `farm-mix` costs no more for
it, but by the first table of options a lone get costs about 8% more.

*A wrong guess:* we first blamed long steps, during which no thread polls the sockets, and woke a
second thread before encrypting or decrypting 32 KiB or more. The p99 was 4.5, 3.8 and 4.4 ms
against 4.5, 4.0 and 4.2, for up to a seventh more CPU. Thresholds of 8 and 128 KiB did no better.
None of these variants was committed.

*Another wrong guess:* we suspected that this change had made gets slower at full load. [With and
without it](cluster-simulator.md#what-the-seams-cost), a get cost 139 and 142 us, at 62,000 and
57,000 a second. It is a put at full load that pays for it, with a tenth more CPU.

## What else we had wrong

- We expected a request's task, boxed futures and timers to be the cost, and meant to build a path
  without them. In the profile they are a few percent, so we did not. Nor does a request write to
  its socket itself. The connection's task runs next on the same thread, which costs as little and
  still gathers several requests' frames into one write.
- Our first implementation dropped a task inside the call that woke it, if its runtime had ended.
  That caller may hold a lock which the task needs as it ends. Such tasks are now dropped on a
  thread of their own, so they end just after their runtime and not with it.
- A slice ends by the clock, and we expected that a simulator of whole clusters would have to end it
  by a count of tasks. [The simulator that we then built](cluster-simulator.md) replaces the clock
  itself.

**Topic:** Speed. Waking threads is most of a small operation's cost.
