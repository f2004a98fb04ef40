# What a storage node spends, and how small requests get past bulk

A storage node writes bulk data with direct I/O, from one buffer that all uploads share, and serves bulk on threads of its own so that
small requests do not wait behind it. The gateway sends each block to all three nodes itself. Passing it along a chain of nodes cost 5
to 20% more CPU in all.

## The problem

Storage nodes took nearly half of all server CPU, and small operations slowed down beside bulk.

**About the figures.** One 8-core VM ran the whole cluster and its clients, on one ext4 disk. Its host was shared: the same run's p99
varied threefold from minute to minute, and CPU a byte by a third. So only runs that alternated are compared, and each is listed.
`farm-peak` ran at `--scale 0.3` and `farm-mix` at 0.5, for 5 to 8 s. "One node" means `cargo bench -p keelhaul-storage`.

## Direct or buffered writes

In a profile of `bulk-put`, 62% of a node's time went on the kernel handing out and clearing fresh pages for the cache. Decryption was
2%. (A VM makes this worse, since the host may have to find each page too.) Both ways are in `6b8662e`; `c85c79a` removed the loser.

| | Buffered | Direct (**kept**) |
|---|---|---|
| `bulk-put`, MB/s | 262, 301 | 566, 552 |
| the same, all servers' CPU, s/GB | 19.5, 18.5 | 8.3, 8.4 |
| `bulk-get` just after the prefill, s/GB | 2.11, 2.18 | 2.18, 2.58 |
| 2.9 GB read at random in 1.2 GB of memory, MB/s | 861 | 908 |
| `farm-peak`, storage cores | 1.67, 1.60 | 1.18, 1.21 |
| the same, small put p99, ms | 78, 45 | 32, 105 |
| `farm-mix`, small get p99, ms | 20, 15 | 44, 26 |
| the same, once bulk had its own threads | 6.0, 13.1, 6.6 | 5.1, 8.6, 6.4 |
| then, small put p99, ms | 12.8, 22.4, 13.2 | 10.0, 18.6, 11.1 |
| then, storage cores | 1.76, 1.75, 1.67 | 1.28, 1.28, 1.30 |

We had made buffered the default, because reading straight back costs more after a direct write. That forgot that three copies are
written and one is read. But direct writes at first *lost* on the figure that matters most, in `farm-mix`. The likely reason is that
first reads now filled the cache, on the threads that also served small requests. The order turned round in a later build, which had
the threads apart, and changes elsewhere too.

## An append wakes nobody

An *append* is a request that adds blocks to an unfinished chunk. Each used to go to a writer thread and back, and a second thread
synced. Now it copies its blocks into a shared, aligned buffer, which a direct write needs anyway, and is answered. One thread writes
when 512 KiB have gathered or a seal asks. In `farm-mix` the heap's threads went from 36% of a node's CPU to 2%, direct writes
included. In `bulk-put` the buffer gained nothing that showed above the noise: appends were already large there.

The price is that a failed write is heard of only at the seal. It is handled as a failed sync always was: the file is distrusted from
that slot on. Space is still taken at the append, so a full node refuses at once.

How large should a write be? Six plain writers saturating the disk, beside a 12 KiB write and sync:

| | CPU, s/GB | The small sync's p99, ms |
|---|---|---|
| 1 MiB | 0.18 | 7.6 |
| 256 KiB | 0.37 | 3.2 |

We took the middle. On one node, 128 KiB with a sync every 1 MiB nearly halved throughput (583 against 1,045 MB/s) for the same p99.

## Bulk has threads of its own

Small requests already had their own connection (or *link*) from the gateway, their own syncing thread and their own files, but shared
the runtime's queue, where each step waited for a round of everyone's encrypting. A link now says in its HELLO that it is for bulk,
and is moved to a second runtime (`400f29c`). One node with one worker, beside 32 streams going flat out; p99 in ms:

| | One runtime | Two (**kept**) |
|---|---|---|
| small get beside reads | 7.5, 7.3 | 0.72, 1.2 |
| small put beside reads | 8.3, 8.1 | 1.7, 3.1 |
| small get beside writes | 4.0, 7.8 | 0.61, 0.66 |
| small put beside writes | 6.0, 12.2 | 2.1, 2.1 |
| small get beside reads, with node and callers on three cores | 11.5, 10.7 | 3.0, 2.0 |

In `farm-peak` on this VM it made no visible difference: there every process waited two to three times as long for a core as it ran.

Reads had been cut into steps of 256 KiB for the sake of small requests. Without the steps, cold reads cost a node 1.92 and 2.03 s/GB
against 2.21 and 2.20, and cached ones the same as before (0.85). Much of what is left is the trip to a thread that may block.

## What can hold up a link's thread

A link stays on one thread, so whatever blocks there stalls all its streams (P5.e). A second reader followed every call that an append or a read makes.
Only one lock was held across the disk: the cache of handles closed files under it, and closing can flush. It now closes them outside.

Two waits remain, both in the kernel and neither seen. A read that must not wait can still wait for a filesystem's own metadata, and a read that races
with the removal of its file may be the one to close it.

## Fan-out or chain

The chain (`b1aac55`, removed in `475d95a`) passed each request on while it stored it. It waited for a request's whole body first, up
to 1 MiB, and survived no failure.

| | Fan-out (**kept**) | Chain |
|---|---|---|
| `bulk-put`, MB/s | 566, 552 | 524, 403 |
| the same, gateway's CPU, s/GB | 2.9, 2.9 | 1.8, 2.0 |
| the same, storage nodes' | 4.0, 4.1 | 5.8, 6.4 |
| `farm-peak`, gateway and storage cores | 2.43, 2.40 | 2.60, 2.56 |
| the same, small put p99, ms | 32, 105 | 63, 37 |
| `farm-mix`, gateway and storage cores | 2.70, 2.89 | 3.18, 3.04 |
| the same, small put p99, ms | 72, 35 | 60, 63 |

The latencies decide nothing. Either way a byte passes seven ends of TLS, but the chain spreads them over 12 or more links in place of
6, which probably makes batches smaller, and the total is 5 to 20% more. It also cannot leave a slow node behind without being rebuilt. It would win
where a gateway's network card is the limit, which at 375 MB/s it is not.

## When storage is behind

Two things made an overload worse (`76e2090`). Appends averaged 35 KB, since each took whatever had come; now, while one is in flight,
the next waits for 32 blocks or for the answer. That saves 4% in `bulk-put` (8.1, 8.5, 8.3 s/GB against 8.9, 8.8, 8.6). And with every
node slow, 70 replicas a second were left behind for being last; now a replica may lag by eight times what the other two usually take
for a write. That second change was not measured apart.

## What gained nothing

- **A lower priority for the bulk threads** (removed in `ddd86e8`). On three cores, small get p99 was 2.0 to 3.6 ms with it and 2.5 to
  4.1 without: too little to risk starving them.
- **Spacing small commits,** so that more share a sync. At 1 ms, `small-put` cost 877 us an operation against 817; at 0.5 ms, one node
  37 us against 34. Under load, batches are large already. We had guessed that the sync was the cost of a small put, but it is a fifth
  of it, and two thirds is on the network threads.
- **Not filling segments with zeros.** In a plain loop, a 12 KiB commit took 0.14 ms and 88 us of CPU in a filled file, and 0.28 ms and
  139 us in a growing one. The filling stays.
- **Blaming the keeper's comparisons.** They did not show in any profile. The runs were too short for the scrubber to start.

## Faults at peak

`python3 -m bench.compare endure -- --scale 0.3`, with repair made to start after 2 s. No run had an error, and every class delivered 99.9% or more.

| | Longest small wait, ms | Put p99 before, ms | From 5 s after, ms |
|---|---|---|---|
| gateway killed | 70, 41 | 38, 27 | 31, 14 |
| gateway paused | 1,163, 1,028 | 119, 17 | 34, 22 |
| one disk held to a tenth of its share | 55, 88 | 25, 59 | 26, 19 |
| storage node killed | 991, 138, 189 | 287, 35, 25 | 340, 72, 71 |
| storage node paused | 172, 215, 197 | 29, 36, 60 | 110, 114, 107 |

**The last two miss the aim of 1.5 times.** The fault itself costs little: in the five seconds after a pause, p99 is no higher than
before. It is repair that doubles or triples it. Its limit is 100 MB/s for each of five nodes, on a machine that has little to spare at
380 MB/s in all. With `repair_rate` scaled down as the load was, p99 went from 44 to 58 ms and from 21 to 47. Keeping repair's reads out of
the page cache did not visibly help either. We left the rate alone, as it sets how long data has two copies. A fetch then came in
bursts of 16 MiB; [sharing-a-disk.md](sharing-a-disk.md) has what replaced that.

## One stream alone

`python3 -m bench.compare alone`; median ms, at each boundary and one byte past it:

| | 16 KiB | 256 KiB | 1 MiB | 32 MiB |
|---|---|---|---|---|
| put | 2.8, 2.8 | 4.4, 5.4 | 7.9, 9.5 | 85, 83 |
| get | 0.46, 0.47 | 0.93, 1.5 | 3.6, 3.8 | 50, 42 |

The largest step is 0.6 to 1 ms at 256 KiB, where an object stops being small: a put takes a second sync, and a get changes links.
A long upload ran at 420 to 600 MB/s. A third of the best that this disk ever took is 580, so that is 72% or more.
