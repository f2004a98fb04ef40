# Sharing one disk between bulk, small puts and repair

A storage node takes the buffer for its direct writes from huge pages, and joins writes into longer ones only while no small request needs the
disk. It paces repair itself, and repair gives way to clients down to a quarter of its rate.

The section on popular names is about the first catalog, and [was overtaken](rules-in-the-shard.md).

## The problem

Three missed targets seemed to have three causes. `bulk-put` moved a third less than the baseline, small puts in `farm-peak` took up to 6.5
times as long as in its control run, which has no bulk, and repair nearly quadrupled their wait. The first two had the same cause.

**About the figures.** They are from 32-core EPYC virtual machines with one virtio disk and ext4 without a journal, which held all six
storage nodes and both catalog shards. Builds had no link-time optimisation. `bulk-put` ran for 3 s, and `farm-peak` for 8 to 15. Each run is
listed, and only those in one table or sentence alternated. The host sometimes took two or three cores' worth of time from the machine; that
is called *busy* below.

## Where a small put's time goes

We timed each phase of each put, and traced the device's requests. `farm-peak`, before any change; p50 and p99 in ms:

| | Control | Peak |
|---|---|---|
| arriving at the gateway | 0.02, 0.3 | 0.03, 0.2 |
| three copies synced | 1.4, 3.2 | 2.9, 11.3 |
| ... of which one node's write and sync | 0.5, 1.1 | 1.0, 6.1 |
| the catalog's commit | 1.8, 5.2 | 3.6, 15.1 |

So nothing queues in the gateway, and there was no journal to blame. A sync here is three trips to the device, one after another: data, inode,
flush. A put needs two syncs in a row, a storage node's and the catalog's, and may wait out somebody else's before each. The device serves
requests in order, so each of those six to twelve trips waits for whatever bulk writes are ahead of it.

## Huge pages

We had suspected the queue depth of one. But six plain writers of 512 KiB moved 1,851 MB/s, and 24 gained only 4% over six. What mattered was
the *memory*: from a huge page the same six moved 2,576. A direct write from ordinary pages goes to the device as a list of up to 128 pieces,
and this device's ring seems to have 256 places, so that two such writes would fill it. The baseline's buffered writes probably left in large
folios. The heap's buffer is now cut from huge pages (`5b75204`).

| | Ordinary pages | Huge (**kept**) | Huge, in writes of 128 KiB | Huge, 1 MiB, and a sync every 16 |
|---|---|---|---|---|
| `bulk-put`, MB/s | 586, 559 | 780, 684 | 463, 474 | 929, 924 |
| its CPU, s/GB | 13.5, 13.8 | 13.6, 13.9 | 14.5, 14.4 | 13.1, 13.0 |
| `farm-peak`, small put p99, ms | 24.4 | 14.8, 15.7, 20.5 | 16.6, 17.9, 18.2 | |

Longer writes are faster, but beside six saturating writers a small sync's p99 was 4.1 ms with 512 KiB and 11.7 with 2 MiB. So runs that are
already waiting are joined, up to 2 MiB, only if no small request has needed the device for five seconds. Syncing less often at such times
broke the tested bound on unsynced bytes, and was taken out again (`42a4d2f`).

Against the baseline, on a busy host, at `42a4d2f`, which also has the transport's own record layer and a runtime for each link thread:

| | Baseline | Now |
|---|---|---|
| `bulk-put`, MB/s | 580, 738, 759 | 1,023, 889, 569 |
| all servers' CPU, s/GB | 21.3, 16.4, 15.9 | 9.6, 10.1, 12.0 |
| storage nodes' alone | 14.0, 8.8, 9.0 | 3.9, 4.1, 4.8 |
| the control's put p99, ms | 7.3, 27.6, 32.0 | 19.1, 8.6, 29.4 |

The last row shows nothing but the host. On a quiet one, with all the changes on this page, full-length `farm-peak` had a put p99 of 16.9 and
15.7 ms, and its control 6.7: **2.3 to 2.5 times**. On a busy one it was 34.8 against 9.7, which is 3.6 times. The price is memory in steps
of 2 MiB that a node never gives back, up to the buffer's bound. Without transparent huge pages the old speed returns.

## Popular names

Gateways then committed by compare-and-swap, so two that wrote one name could race. One put in fifty lost its first commit, and one in
twenty-five queued behind another to the same name, which is enough to set a p99. Both had read a record that this same gateway then replaced.
A gateway now remembers the last few records that it wrote, as a better first guess (`a7ebeac`). Lost commits fell from 6 or 7 a second to
between 1 and 3. The effect on p99 was not measured apart.

At first a queued write used that guess too, and all figures here were taken so. Then, on a starved machine, a fault test left 223 puts to
popular names unfinished. We could not prove the cause, but saw that a gateway with writes waiting now committed back to back, so that
another's read was always out of date. A queued write reads first again.

Between gateways the race remains, and **it is most of `farm-full`'s slow puts.** At 0.35 of that workload, the p99 of three copies was 24 ms,
of one round of the catalog 42, and of a whole commit 122. At 0.45 the last two were 140 and 566. A popular name can take ten rounds in all:
the write ahead of it in its gateway's queue for that name loses three times, and is then left in the catalog for another gateway to commit, as
an [*offer*](hot-names.md). Then it does the same. So whatever slows a round is multiplied. Going to offers sooner, staying with them longer,
and scaling the wait for them to the round's time gained nothing with four gateways on a healthy disk (22.4 ms against 20.2), and the one
comparison under overload was spoilt by the disk. The cause was [found later](hot-names.md#starvation-when-commits-are-slow).

## Repair

The keeper used to let 16 MiB go at a time, which the node then copied flat out. Now the node paces each step of 256 KiB itself, in intervals
of 4 ms so that small chunks still share syncs (`489d7e1`). Repair gets what clients' traffic on that node leaves of `repair_rate`, and at
least a quarter. So on a busy cluster data has two copies for up to four times as long. A chunk that is down to one copy gives way to nobody.

`python3 -m bench.compare endure`, at the full scale of `farm-peak`. No run had an error or a wrong answer. p99 in ms, before the fault, in the next
five seconds, and after them:

| Fault | Host | Gets | Puts | Longest wait | Repair, MB/s | Delivered, % |
|---|---|---|---|---|---|---|
| storage node killed (1) | quiet | 6.1, 6.1, 6.8 | 19, 22, 24 | 41 | 154 | 100 |
| the same | quiet, disk collapsed | 5.7, 6.5, 9.5 | 16, 53, 1,532 | 2,556 | 50 | 96 |
| the same, not giving way | quiet, disk collapsed | 6.2, 5.4, 8.8 | 16, 21, 709 | 979 | 104 | 96 |
| the same, not giving way | busy | 9.2, 12, 12 | 35, 143, 88 | 338 | 177 | 100 |
| storage node killed | busy, disk collapsed | 11, 25, 52 | 76, 803, 1,868 | 2,736 | 62 | 93 |
| the same | busy | 14, 22, 16 | 118, 203, 672 | 1,221 | 63 | 100 |
| storage node paused | disk collapsed | 7.3, 9.2, 7.6 | 29, 41, 811 | 1,114 | 28 | 95 |
| the same | busy | 15, 25, 61 | 140, 221, 4,391 | 5,341 | 12 | 85 |
| gateway killed | busy | 9.7, 19, 26 | 61, 46, 162 | 196 | | 98 |
| gateway paused | busy | 28, 831, 49 | 138, 852, 979 | 1,163 | | 87 |
| one slow disk | busy | 29, 36, 18 | 303, 479, 786 | 1,098 | | 99 |
| catalog leader killed | busy | 15, 432, 13 | 82, 461, 140 | 627 | | 100 |
| catalog leader paused | busy | 7.7, 664, 10 | 32, 725, 2,261 | 3,244 | | 97 |
| the same | busy | 38, 569, 22 | 164, 1,384, 1,163 | 1,835 | | 100 |

(1) With the changes to offers that were not kept.

**Only the first row had a machine that could carry the load,** and there puts were at 1.3 times and gets at 1.1 while repair ran. One run does not
show that the aim is met, and none of the others can show it: puts got slower late in the run whatever the fault, with or without repair.

For a catalog leader, a second client writes to 16 names. With the leader killed, 6 of them paused, for at most 0.59 s, and the other 10 waited
at most 175 ms; at 0.3 of the load, 0.62 s and 46 ms. In both runs with a paused leader all 16 passed 250 ms at some time, but so did puts long
after the election, so those cannot tell whether the other shard paused.

## The disk that collapses

In some runs, after 10 GB or so, the virtual disk fell from over 3,000 MB/s to 560 and stayed there; plain writers showed the same. `farm-peak`
writes 600 MB/s, so it then overloads the disk, a small sync takes 30 to 40 ms, and with two gateways the race above makes seconds of that. We
guessed that it came with the amount of data on the disk, but another machine took 21 GB without it.

In that state, writes of 128 KiB cut a plain small sync from 12 ms to 4.6, for 11% of the throughput, and 64 KiB to 2.6 for 22%. Shrinking the
writes while small syncs are slow is therefore worth trying. We could not bring the state about at will, so it was not built.

## Why nodes seemed to write 1.8 times their payload

They do not. Under `farm-mix`, `/proc/PID/io` said 611 MB/s, while the block layer saw 358 from the same processes: 330 to the heap, 17 in small
commits, 8 of zeros and 3 in large chunks' records. That is 1.1 times the heap's bytes, small objects included. The kernel counts a whole cached
folio each time that it is dirtied, and then writes only its changed blocks.

## What gained nothing

- **Smaller heap writes on a healthy disk,** above. Resting between them, and spreading out the filling of segments with zeros: 15.4 and 23.4 ms.
- **Allocating heap files ahead:** 2,602 MB/s against 2,576, with plain writers.
- **Copying into the buffer past the CPU's cache.** That copy is 11% of a node's time, and the checksum 5%, and all disk calls 6%. Streaming
  stores took 0.10 s/GB against 0.11 in a plain loop, which is not worth `unsafe`.

Not tried: keeping repair's links open between fetches. There are two handshakes for each fetch, of up to 16 MiB.
