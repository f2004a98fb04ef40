# Direct writes are made from huge pages, and kept short beside small puts

A storage node takes the buffer for its [direct writes](direct-writes.md) from huge pages, so that
each write reaches the device as one piece and not as many. It joins waiting writes into longer ones
only while no small request needs the disk.

**Status:** decided in the first version, and still in force. The figures are from when the catalog
was etcd.

## The problem

Three missed targets seemed to have three causes. `bulk-put` moved a third less than the baseline.
Small puts in `farm-peak` took up to 6.5 times as long as in its control, which has no bulk. And
repair nearly quadrupled their wait. The first two had the same cause, and [the third has its own
entry](pacing-repair.md).

**About the figures.** They are from 32-core EPYC virtual machines with one virtio disk and ext4
without a journal, which held all six storage nodes and both catalog shards. Builds had no link-time
optimisation. `bulk-put` ran for 3 s, and `farm-peak` for 8 to 15. Each run is listed, and only
those in one table or sentence alternated. The host sometimes took two or three cores' worth of time
from the machine; that is called *busy* below.

## Where a small put's time goes

We timed each phase of each put in `farm-peak`, before any change, and traced the device's requests.

| Phase | The control: p50, p99 in ms | With bulk: p50, p99 in ms |
|---|---|---|
| arriving at the gateway | 0.02, 0.3 | 0.03, 0.2 |
| three copies synced | 1.4, 3.2 | 2.9, 11.3 |
| ... of which one node's write and sync | 0.5, 1.1 | 1.0, 6.1 |
| the catalog's commit | 1.8, 5.2 | 3.6, 15.1 |

So nothing queues in the gateway, and the filesystem had no journal to blame. A sync here is three
trips to the device, one after another: data, inode, flush. A put needs two syncs in a row, a
storage node's and the catalog's, and may have to wait for somebody else's before each. The device
serves requests in order, so each of those six to twelve trips waits for whatever bulk writes are
ahead of it.

## Huge pages

We had suspected that the fault was having only one write in flight from each node. But six plain
programs that wrote 512 KiB at a time moved 1,851 MB/s, and 24 of them gained only 4% over six. What
mattered was the *memory*: from a huge page, the same six moved 2,576 MB/s.

A direct write from ordinary pages goes to the device as a list of up to 128 pieces. This device's
queue seems to have 256 places, so that two such writes would fill it. The baseline's buffered
writes probably left from large contiguous pieces of the page cache. The write buffer is now cut
from huge pages (`5b75204`).

| Figure | Ordinary pages | Huge pages (**kept**) | Huge pages, in writes of 128 KiB | Huge pages, in writes of 1 MiB, with a sync every 16 MiB |
|---|---|---|---|---|
| `bulk-put`, MB/s | 586, 559 | 780, 684 | 463, 474 | 929, 924 |
| its CPU, s/GB | 13.5, 13.8 | 13.6, 13.9 | 14.5, 14.4 | 13.1, 13.0 |
| `farm-peak`, small put p99, ms | 24.4 | 14.8, 15.7, 20.5 | 16.6, 17.9, 18.2 | |

Longer writes are faster. But beside six writers that saturated the disk, a small sync's p99 was
4.1 ms if they wrote 512 KiB at a time, and 11.7 ms with 2 MiB. So writes that are already waiting
are joined, up to 2 MiB, only if no small request has needed the device for five seconds. Syncing
less often at such times broke the tested bound on unsynced bytes, and was taken out again
(`42a4d2f`).

This compares the baseline with `42a4d2f` on a busy host. That build also has [our own TLS
records](tls-records.md) and [one thread for each connection](threads-and-caches.md).

| Figure | Baseline | `42a4d2f` |
|---|---|---|
| `bulk-put`, MB/s | 580, 738, 759 | 1,023, 889, 569 |
| all servers' CPU, s/GB | 21.3, 16.4, 15.9 | 9.6, 10.1, 12.0 |
| storage nodes' alone | 14.0, 8.8, 9.0 | 3.9, 4.1, 4.8 |
| the control's put p99, ms | 7.3, 27.6, 32.0 | 19.1, 8.6, 29.4 |

The last row shows only the host's noise. On a quiet host, a full-length `farm-peak` had a put p99
of 16.9 and 15.7 ms, and its control 6.7 ms: **2.3 to 2.5 times**. On a busy one it was 34.8 against
9.7 ms, which is 3.6 times. Those runs also had [the pacing of repair](pacing-repair.md) and [the
memory of recent records](replaced/etcd-remembering-records.md).

The price is memory, in steps of 2 MiB, that a node never gives back, up to the buffer's bound. On a
system without transparent huge pages, the old speed returns.

## A disk that suddenly slows down

In some runs, after 10 GB or so, the virtual disk fell from over 3,000 MB/s to 560 and stayed there.
Plain writers showed the same. `farm-peak` writes 600 MB/s, so it then overloads the disk, and a
small sync takes 30 to 40 ms. With two gateways, [their race for popular
names](replaced/etcd-queued-writes.md) turned that into seconds. We guessed that it came with the amount of
data on the disk, but another machine took 21 GB without it.

In that state, writes of 128 KiB cut a plain small sync from 12 ms to 4.6 ms, for 11% of the
throughput. Writes of 64 KiB cut it to 2.6 ms, for 22%. Shrinking the writes while small syncs are
slow is therefore worth trying. We could not bring the state about at will, so it was not built.

## A wrong guess: that nodes write 1.8 times their payload

They do not. Under `farm-mix`, `/proc/PID/io` said 611 MB/s, while the block layer saw 358 MB/s from
the same processes. Of that, 330 were the blocks of large chunks, 17 were small chunks, 8 were zeros
that prepare files, and 3 were large chunks' records. That is 1.1 times the large chunks' bytes,
small objects included. The kernel counts a whole cached folio, which is a run of pages, each time
that it is dirtied, and then writes only its changed blocks.

## What gained nothing

- **Smaller writes on a healthy disk,** as the second table shows. With a pause between them, and
  with the writing of zeros spread out, the put p99 was 15.4 and 23.4 ms.
- **Allocating the files ahead:** 2,602 MB/s against 2,576, with plain writers.
- **Copying into the buffer past the CPU's cache.** That copy is 11% of a node's time, and the
  checksum 5%, and all disk calls 6%. Streaming stores took 0.10 s/GB against 0.11 in a plain loop,
  which is not worth `unsafe`.

**Topic:** Storing bytes. The memory that a write came from mattered more than the number in flight.
