# A catalog member gives Raft one thread, clients a pool, and its log's syncs another

A member runs its Raft state machine and its links to the other members on one thread of their own,
serves clients on a pool of up to four, and syncs its log on one more. Two log entries may be in
flight. This had the highest peak of the arrangements that we tried, and it keeps heartbeats away
from both clients and the disk.

**Status:** decided in the second version, and still in force. Later, the log's thread and Raft's
were made to [send their replies themselves](replies-after-a-sync.md), and each gateway's connection
was [kept on one thread](catalog-round-trips.md).

## The problem

The first arrangement put everything but the sync on one work-stealing tokio runtime. At 2,500
overwrites a second, which is what a shard sees of the farm, a commit cost the three members 12.6
context switches. A third of their CPU time was the kernel putting threads to sleep and waking them.
When a thread outside the runtime wakes a worker, that worker wakes a second one to look for more
work, and there is none.

## The options

All are in `411e679`, chosen by environment variables. Each ran once on each of four virtual
machines of 8 cores, for 4 s at each load, with three members, 40 clients, TLS and real syncs. A
cell is the median of the four machines, with the range after it. A plain sync's p99 was 0.6 to
12 ms, so the p99s of the commits said little and are left out.

| Arrangement | CPU for a commit at 2,500 a second, us | p50 at 10,000 a second, ms | Overwrites of one name at full load, thousands a second |
|---|---|---|---|
| One runtime of four threads | 895 (829 to 1,058) | 4.1 (2.1 to 7.9) | 39 (36 to 54) |
| The same, with one entry in flight | 805 (747 to 949) | 4.5 (2.9 to 6.3) | 39 (36 to 45) |
| Everything on one thread | 668 (583 to 735) | 6.5 (2.7 to 17.9) | 33 (30 to 40) |
| **A thread for Raft, and four for clients** | 780 (727 to 933) | 2.9 (2.1 to 5.7) | 53 (50 to 75) |
| The same, with one entry in flight | 688 (681 to 861) | 4.1 (2.4 to 6.0) | 43 (41 to 54) |
| The same with two entries in flight, and Raft's thread also syncs | 667 (629 to 747) | 3.7 (3.0 to 4.3) | 47 (41 to 56) |
| A thread for Raft, and one for clients | 732 (714 to 859) | 2.9 (2.1 to 3.4) | 54 (45 to 58) |

## Why this one

- Syncing on Raft's thread saves 14% of the CPU at a low rate, and would delete a thread. But a
  follower with a slow disk would then be slow to answer pings, and a leader would miss heartbeats,
  so a slow disk would look like a dead member. It is also slower when the shard is busy.
- One entry in flight makes larger entries and saves 12%. It adds a third to the wait, and the wait
  is what we are judged by.
- One thread for clients is as good for writes, and makes a read a fifth cheaper. But all reads,
  lists and handshakes would then share one core. `node.threads` can still choose it.

## What we had wrong

- We expected the 400 us of CPU for a commit that a prototype had cost, with no TLS and on other
  machines. At this rate an entry holds one or two commands, so every commit pays for nearly a whole
  round of Raft: three syncs, four messages and their wake-ups. No arrangement of threads changes
  that. Only larger entries do, and those need a wait.
- We first compared these on a machine whose load average was 30 to 90. The order of the options
  changed from run to run, and we threw those figures away.

**Topic:** Speed. It had the highest peak, and keeps heartbeats away from the disk.
