# A storage node writes all uploads' blocks in the order of their arrival

A storage node writes the blocks of all its uploads to shared *heap* files, in the order of their
arrival, and keeps each chunk's list of blocks in another file. So an open upload needs no file,
thread or buffer of its own, and costs almost nothing. The price is that a slow upload's blocks are
scattered, which suits only solid-state disks.

**Status:** decided in the first version, and still in force. Heap writes are now
[direct](direct-writes.md). [The chapter](../docs/design/storage.md#the-files) describes the
result. Other entries cover [the files of records](segment-tables.md), [the index in
memory](chunk-index.md), [cached reads](cached-reads.md) and [failed syncs](failed-syncs.md).

## The problem

One disk must do four things that conflict:

- Take tens of thousands of slow uploads at once. A farm stream sends a 16 KiB block three times a
  second, so nothing can be spent on each upload: no descriptor, thread, sync or buffer.
- Make a thumbnail durable in about the time of one sync, beside hundreds of MB/s of bulk.
- Hold ten million tiny chunks, and restart in seconds.
- Give space back when chunks are deleted, even when it is full.

## What we built

| File | Holds | Written by | Space comes back by |
|---|---|---|---|
| `.small` | chunks of up to 256 KiB, whole | a thread that syncs many at once | compaction |
| `.large` | each larger chunk's list of heap slots | another such thread | compaction |
| `.heap` | bare blocks of all open and large chunks, in order of arrival | one thread, from a buffer | punching holes |

The first two kinds are called *segments*. A *seal* is the request that ends a chunk and makes it
durable, and a *slot* is one block's place in the heap. A small chunk that comes with its seal costs
two writes and one `fdatasync`, shared with its batch, on a file that holds no bulk. One that comes
in pieces is read back from the heap into its record, so it does not wait for the heap's sync
either. A large chunk's blocks are synced first and its record second, so if a record exists, its
blocks are durable.

**About the figures.** They come from `cargo bench -p keelhaul-storage` and two throwaway programs,
on a 32-core VM with one ext4 disk that has no journal. Compilers were running throughout (load
average 55 to 113), and a bare 4 KiB write and sync had a p99 of 6 to 11 ms. CPU and memory figures
repeat well enough to compare. **Latency tails do not, and decide nothing here.**

## Slow uploads: where does the next block go?

1,000 uploads of 56 blocks (918 MB), interleaved a block at a time, each synced at its end. One
thread, plain system calls, three runs:

| Layout | Wall, s | System CPU, s |
|---|---|---|
| A file for each chunk, opened for each append | 2.30, 2.39, 4.24 | 0.91, 0.93, 0.95 |
| A fixed 32 MiB range of a shared sparse file for each chunk | 3.29, 3.21, 5.68 | 1.20, 1.17, 1.35 |
| **All blocks in order of arrival** | 2.20, 2.69, 3.64 | 0.54, 0.60, 0.62 |

The sparse file was our first idea, since it needs no block list. It came last: each seal's sync
flushes a stray block of every other upload. A file for each chunk did better than we expected, but
leaves every open upload's bytes dirty until its seal, and syncs the folder for each chunk.

Arrival order has a price. A slow upload's blocks are scattered, so a cold read of one is a 16 KiB
read for each block, and deleting it leaves many small holes. That suits solid-state disks, and
would be poor on spinning ones. Holes are punched only once garbage passes 15% of the live bytes, in
the file with the most garbage first. By then a block's neighbours have often been deleted too, so
holes merge.

Slots are never reused and blocks never move. So bulk data is written once, reads need no lock, and
a stale pointer finds zeros and not another chunk's bytes.

The engine uses calls that only Linux has: `preadv2`, `fallocate` and `posix_fadvise`.

**Topic:** Storing bytes. A file for each chunk, and a sparse file, cost more CPU.
