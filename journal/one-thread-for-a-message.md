# An executor that does all of a message's work on one thread gained too little

We built an executor in which the thread that the kernel wakes for a message does everything that the
message calls for, even its sync. It halves a put's context switches, but saves only 13 to 18% of the
CPU, and we had asked for 30%. It was not kept. Its code is in [patches/](patches/executor.patch).

**Status:** decided in the third version, and still in force. What it left untried [was tried later](small-path-that-lost.md).

**About the figures.** *The small machine* is six cores of a busy VM, on which one run's CPU moves by a
third, though its counts of switches hardly move. *The large machine* is a VM of 32 EPYC cores with
nothing else on it. A cluster has seven storage nodes, two shards and one gateway, or four in `thumbs`,
which keeps 256 gets and puts of thumbnails in flight. `lone-get` and `lone-put` keep one. Data is in
memory unless stated. There, every read goes to a thread that may block, since tmpfs refuses `RWF_NOWAIT`.

## Where the time goes

At `407dd680`, on the small machine. Each cell is microseconds of CPU, and then context switches, for
one operation. Idle work is included.

| | Gateway | Storage nodes | Catalog | Least switches, with these hops |
|---|---|---|---|---|
| A get, one at a time | 208; 4.4 | 137; 3.2 | 120; 2.4 | 3 + 1 + 2 |
| A get, at the farm's rate | 411; 4.8 | 286; 4.0 | 303; 3.5 | |
| A put, one at a time | 369; 5.8 | 808; 18.6 | 816; 11.9 | 3 + 6 + 4 |
| A put, at the farm's rate | 591; 7.8 | 1,113; 19.8 | 1,318; 14.3 | |
| `thumbs`, with every core busy | 113; 0.4 | 135; 2.4 | 101; 0.9 | |

- A third of a lone operation's CPU is in the kernel's functions for waking a thread and being woken.
  Nearly a fifth is the rest of the kernel. No function of ours has 1%.
- A traced put makes one `recvfrom` and one `sendto` for each message, and two writes and a sync for each
  copy. Most of its other calls are `futex` and `epoll_wait`.
- A storage node woke two threads for a chunk, and three for a note.
- The same get costs twice as much at 480 a second as at 2,100, with a quarter more switches. The rest is
  idle work and, we think, cold caches.

So the floor that counts is not that of the instructions, which we reckon at 15 us for a get and 40 for a
put. It is the hops, at about 45 us each on these VMs: 270 us and 590.

We had meant to send all the requests of one read from a socket as one message. **That was not built.** At
the farm's rate, and with one request at a time, a read has one request. With every core busy, the gateway
already wakes only once for two and a half. It remains the thing to try for the gateway's cost at full load.

## The design

One thread is on duty: it waits in `epoll`, and runs what the sockets wake. Before a step that may block,
it arms a second `epoll`, which holds the first, and on which spare threads sleep. The kernel then wakes one
only if a socket has news meanwhile. A `timerfd` calls one for work that has queued for 300 us. So a sync
needs no hand-off, and a disk that hangs still holds up no read. Tokio keeps the timers.

A lone put then took 20 switches in place of 36, and a get 7 in place of 10.

## In storage nodes and catalog members

[This patch](patches/executor.patch) against `a0c5a972`, in turn on the large machine, which was quiet.
The patched build also waited for the rest of a small body.

| | Without | With | Ratio of medians |
|---|---|---|---|
| `thumbs`: CPU, us | 524, 514, 548 | 450, 455, 456 | 0.87 |
| `thumbs`: thousands a second | 43.0, 44.0, 41.3 | 46.9, 46.1, 46.6 | 1.08 |
| `lone-put`: CPU, us | 2,833, 2,739, 2,484 | 2,306, 2,244, 2,011 | 0.82 |
| `lone-put`: median, ms | 1.67, 1.62, 1.49 | 1.54, 1.53, 1.37 | 0.94 |
| `lone-put`: p99, ms | 3.26, 3.26, 2.96 | 2.70, 2.88, 2.14 | 0.83 |
| `lone-put` on the disk: median, ms | 2.43, 2.30, 2.33 | 2.37, 2.17, 2.06 | 0.93 |
| `lone-get`: median, ms | 0.76, 0.73, 0.75 | 0.71, 0.68, 0.62 | 0.91 |
| `small-get`: thousands a second | 64.1, 66.6, 65.3 | 58.8, 59.2, 63.2 | **0.91** |
| `small-get`: p99, ms | 3.39, 3.17, 3.34 | 4.22, 4.38, 4.01 | **1.26** |

That is too little for 600 lines of scheduling which the simulator cannot run. With it, the test of 3,000
paused uploads also failed in 4 runs of 12, against none of 11. In the two that we looked at, a storage node
of 4 MiB had refused a new link. We did not find out why.

## In the gateway too

[The patch with switches](patches/executor-with-switches.patch), against `836403e1`, also treats a step on
64 KiB of bulk as one that blocks. These are single runs on the large machine. Its host was very busy during
those in brackets.

| | `farm-mix` p99: get; put, ms | `farm-peak` p99: get; put, ms | `lone-get`: median, ms |
|---|---|---|---|
| No executor | 4.35; 6.40, and 4.54; 6.43 | 4.77; 6.82 | (1.13) |
| In storage and the catalog (`X_G=0`) | 4.13; 5.86, and 4.70; 6.50 | 4.58; 6.30 | |
| In all three, with help called after 100 us | 4.13; 5.66 | 8.89; 10.88 | (0.96) |
| ... after 300 us (`X_PAT`) | 4.54; 6.05 | (9.02; 13.05) | (0.97) |
| ... and polling for 250 us for a reply, with `sched_yield` (`X_SPIN`) | 4.05; 5.54 | (11.78; 16.13) | (0.74) |
| In all three, and each event wakes a thread (`X_LF=1 X_JOIN=0`) | 3.92; 5.38 | (6.40; 8.83) | |

In the gateway it also took one download from 896 MB/s to 753, `bulk-put` from 2,554 to 2,136, and
`small-get` from 67,000 a second to 39,000. Part of that may be a flaw of that version: work that was left
after a slice lost its age, so help came late.

**Polling for a reply is worth another try.** On the small machine it took a lone get from 0.46 ms to 0.25,
for no more CPU. It gained nothing without the yield, so much of that may come from the peer running on the
same core, which it cannot on another machine.

## What was kept

Three of its hand-offs can each be removed in a few lines. We tried those on the small machine, whose noise
hid any change in the waits. So this table has the changed role's CPU as a multiple of the gateway's in the
same run, which none of them touches.

| The change | Workload | Without | With |
|---|---|---|---|
| **The thread that syncs a note writes the reply (kept)** | `lone-put` | 2.12, 2.10, 2.00 | 2.01, 1.96, 1.97 |
| So does one that has waited for a small read | `lone-get` | 0.71, 0.71, 0.65 | 0.64, 0.62, 0.63 |
| Both of those | `thumbs` | 1.27, 1.28 | 1.34, 1.37 |
| The thread that receives a command runs Raft's task | `lone-put` | 2.32, 2.32, 2.19 | 2.32, 2.30, 2.24 |

The first takes a put's switches in storage from 18.7 to 14.6, which is about 2% of all its CPU. We put the
loss in `thumbs` down to the second, since replies to reads then no longer share a write, while a link has only
one note at a time. We did not measure the two apart there.

**A small body that arrives in parts now waits up to 10 ms for the rest,** if its client has the credit for
that. It then costs each replica one request, where it cost two or more. A put with a deadline already waited
that long for its end mark before it began. We did not time this change alone.

## Syncs and a put's tail

`farm-peak` on the large machine's one disk, beside a program that writes and syncs 12 KiB. The host was
busy, and each row is one run of 5 s.

| p50; p99, ms | A plain sync | A put | Ratio of the p99s |
|---|---|---|---|
| No executor | 2.6; 9.5 | 18.4; 43.3 | 4.6 |
| With it | 1.6; 7.1 | 11.8; 29.1 | 4.1 |

We had said that over twice a sync's p99 would call for committing beside the bytes, and not after them. So it
is called for, but it has not been built. It would remove one of two rounds of syncs, and so could at best halve
these figures. It first needs a storage node to prove that it has refused a chunk for good, even after its disk
has been put back from a copy.

## Wrong guesses

- "Half the switches is half the CPU." A hand-off inside a process is the cheap kind, it seems. The costly
  ones are those that a message causes.
- "The p99 beside bulk is the gateway not looking at its sockets." With a thread woken for every event, that
  of a get in `farm-mix` fell by only a tenth.

**Topic:** Speed. It halved a put's context switches, and saved under a fifth of its CPU.
