# We did not halve the cost of a small operation, and kept its hops

We had aimed to halve the CPU of a small get and put, and stopped well short of that. Most of what
remains is the cost of waking a process for each *hop*, which is a message or a sync that the
operation has to wait for. Each hop serves a guarantee, so we removed none.

**Status:** decided in the second version, and still in force. [The
benchmarks](runs/small-operations.md) are later than the figures here, and replace
them. At `9f09342` they gave 1.09 times the first version's CPU for a get and 0.90 times for a put,
where this entry has 5 to 10% less and a quarter less.

## Where the work ended

The changes were [running a task on the thread that woke it](tasks-run-where-woken.md), in *slices*
of 100 us, and [replying from the thread that synced](replies-after-a-sync.md). The first of those
entries describes the set-up.

This table compares `0c922c6` with the first version, `01ce931`, so it includes the catalog on Raft
and the clients' [bursts](bursts.md). The last three rows are at full load. They are medians of five
alternating runs, during which the host took one or two cores.

| Figure | `01ce931` | `0c922c6` | Ratio of new to old | Aim |
|---|---|---|---|---|
| CPU for a get at the farm's rate, us | 946, 1,063, 991 | 861, 1,007, 922 | 0.93 | A ratio of 0.5 |
| CPU for a put at that rate, us | 4,419, 4,903, 4,772 | 3,323, 3,642, 3,577 | 0.75 | A ratio of 0.5 |
| Gets and puts together: put p99, ms (and a plain sync's) | 5.6 (1.2), 5.5 (1.0) | 4.2 (0.8), in one quiet run | 0.76 | A ratio of 0.67 |
| `farm-mix`: get p99, ms | 4.8 | 6.0, 7.6 | | 2.7 ms, which is 1 ms more than in the control |
| `farm-mix`: put p99, ms (and a plain sync's) | 11.8 (2.9) | 10.0 (2.4), 11.6 (3.1) | | 5.2 ms |
| A quarter of `farm-names`: CPU for an operation, us | 640, 613, 639 | 604, 502, 609 | 0.95 | A ratio of 0.5 |
| The same: get and put p99 in the quiet run, ms | 55 and 328 | 25 and 37 | 0.46 and 0.11 | A ratio of 0.1 |
| `small-get`: CPU for an operation, us | 112 | 120 | 1.07 | A ratio of 0.7 |
| `small-put`: CPU for an operation, us | 646 | 551 | 0.85 | A ratio of 0.6 |
| `bulk-get`: CPU, s/GB | 2.04 | 2.27 | 1.11 | A ratio of 1 |

Every aim was missed, and three figures were worse than before.

- **`small-get`** also lost a sixth of its throughput. We put all its excess down to the catalog,
  which reads RocksDB where the old member had a cache. That was wrong. The later benchmarks have it
  a sixth more expensive, while the catalog takes only about a seventh of a get's CPU, of which
  RocksDB's search of its memory table is the largest part. We did not find why gets at full load
  are slower than in `01ce931`.
- **`bulk-get`** had cost 1.61 s/GB against 1.59 with slices alone. We did not find which later
  change added the rest, or whether it was the host. In the later benchmarks it costs no more than
  it did.
- **The get p99 of `farm-mix`** had been 3.0 ms in the quietest runs, which were shorter, and before
  the bursts. Slices did not seem to be the cause: slices of 20 us gave 7.7 ms against 5.4, for 12%
  more CPU. [They turned out to be one of two
  causes](tasks-run-where-woken.md#one-task-begins-a-slice).

## Why half is out of reach

A program of ten lines that only answers 100 bytes over loopback costs 44 to 84 us for each answer,
at 100 a second on these VMs. A get wakes a thread six times at the least, so it cannot cost less
than 260 to 500 us, and half of its old cost is 400 to 470 us. A put's six syncs alone cost about
1,000 us. A fifth of what we count for a get is work that the servers also do when idle.

The rest is code that runs with cold caches: the same get costs ten times less when the core has
just served another. Over half of the time is in user space, and even at full load no line of ours
has more than 1.3% of the gateway's time. So only fewer hops would change much. But the hop to a
second catalog member is what makes a read linearizable without trusting a clock, and the third copy
is what lets a write bear one slow or failed node.

At full load, the gateway spends 23 us on a get with one thread, 40 us with two and about 50 us with
eight, since a request and its three connections move between cores. Long slices come near the first
figure. But they lose up to a quarter of the throughput, and make requests wait as they would on one
thread.

## What gained too little

| Change | CPU that it saved | Why it was not kept, apart from that |
|---|---|---|
| Sending Raft's entries to one follower at once, and to the other every 50 ms | 16% of a put in the catalog, and up to 8% in all | A commit could then wait for one slow disk, so it would need a timer to turn to the other follower |
| Followers that apply entries only when their timer fires | 5% in the catalog, and 2% in all | More state in each member |
| Filling the Raft log's files with zeros beforehand (in `004765a`) | Under 5% in the catalog | It shortened no wait, on a filesystem with or without a journal |
| One batch of reads in flight to a shard, in place of two | 7 to 14% of `small-get`, which is within the noise | One read from a shard's disk would hold up all the others |
| Letting a slice run on while only one task waits | 2% of a get | |
| Rounding the connections' timers to 16 ms, so that they share wake-ups | Nothing | |
| Huge pages for the program's code | None: it cost 7 to 16% more | |
| Full link-time optimisation, with each crate compiled as one unit | 4 to 8% at the farm's rate, and 11% at full load | The build takes more than twice as long |

Only the third was committed; the others were a few lines each.

We had expected huge pages to help, since the profile was so flat. But they gave each process its
own copy of the code, and the nodes of one machine no longer shared it in the caches.

**Topic:** Speed. Every aim was missed, and this says why.
