# How a storage node lays out its disk

A storage node writes the blocks of all its uploads to shared *heap* files, in the order of their
arrival. Small chunks, and the lists of large chunks' blocks, go to *segment* files that have a
table of their contents at the front. So an open upload costs almost nothing, and a restart reads
only tables and replays no log. [Placement](../docs/design/placement.md#on-a-storage-node) describes
the result.

Later changes: heap writes are now [direct](storage-speed.md), and a node
[starts in spite of an unreadable table](unreadable-sectors.md).

## The problem

One disk must do four things that pull apart:

- Take tens of thousands of slow uploads at once. A farm stream sends a 16 KiB block three times a
  second, so nothing can be spent on each upload: no descriptor, thread, sync or buffer.
- Commit a thumbnail in about the time of one sync, beside hundreds of MB/s of bulk.
- Hold ten million tiny chunks, and restart in seconds.
- Give space back when chunks are deleted, even when it is full.

## What we built

| File | Holds | Written by | Space comes back by |
|---|---|---|---|
| `.small` | chunks of up to 256 KiB, whole | a group-commit thread | compaction |
| `.large` | each larger chunk's list of heap slots | another such thread | compaction |
| `.heap` | bare blocks of all open and large chunks, in order of arrival | one thread, from a buffer | punching holes |

A *seal* is the request that ends a chunk and makes it durable, and a *slot* is one block's place in
the heap. A small chunk that comes with its seal costs two writes and one `fdatasync`, shared with
its batch, on a file that holds no bulk. One that comes in pieces is read back from the heap into
its record, so it does not wait for the heap's sync either. A large chunk's blocks are synced first
and its record second, so a record that exists vouches for its blocks.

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
the dirtiest file first, so that neighbours die first and holes merge.

Slots are never reused and blocks never move. So bulk data is written once, reads need no lock, and
a stale pointer finds zeros and not another chunk's bytes.

## Segments: a table at the front, and no log to replay

We began by designing an ordinary log: records end to end, tombstones for deletes, and hint files
for a quick restart. Each part needed a fix. Damage in the middle looks like the end. A tombstone
needs space on a full disk, and must outlive every older copy of its record. A hint file is a second
truth, which deletes make stale. We did not build it.

Instead a segment has 64-byte entries growing up from its front, and records growing down from its
end. Each entry has a fixed place and its own CRC:

- A restart reads only tables. **Two million 100-byte chunks: 1.5 s** (one run).
- No entry marks the end, so a damaged one costs one chunk.
- Each entry says how many were durable when it was written. Records past the highest such count
  may be torn: they are read and checked, and dropped if bad. A bad one before it is damage.
- A delete sets four bytes in place, and needs no space.

The price is a second write in each commit, and a sync for each segment that a delete touches. It
also assumes that a power cut does not harm bytes beside those being written.

Segments are filled with zeros ahead of time by another thread, so that a commit's sync has no
metadata to write. On a journalling filesystem that keeps it from waiting for the journal, which
waits for bulk data. **We could not test that here,** as the disk has no journal. With the filling
turned off, 4 KiB puts ran at 55, 27 and 15 thousand a second against 56, 60 and 35, at the same CPU
(29 to 36 us against 32 to 35). It writes small chunks' bytes twice, so it should be measured again
on a quiet disk of each kind.

## The index

Ten million chunks in 256 groups, with ids nearly in time order, and 48 bytes of payload each:

| | Resident bytes a chunk | Worst insertion |
|---|---|---|
| `HashMap` | 82 | 641 ms, to grow |
| A `BTreeMap` for each group | 96 | under 5 ms (noise) |
| Sorted runs, first version | 96 | the same |
| **Sorted runs** | **49** | the same |

The hash table's pause rules it out, and it cannot list a group in pages.

*Sorted runs* are short sorted vectors, each split in two when it is full. Their first version was a
wrong guess that a test had approved. The test added up the vectors' capacities and found 1% to
spare, while the process was twice that size. Shrinking a split run in place left a scrap just too
small for any other run. Now the half that will grow keeps the allocation.

The name of each chunk's object, the salt of its checksums and its list of blocks stay on disk. A
100-byte chunk takes 234 bytes there, spare segments included, so the bound of 1.3 times the live
bytes cannot hold for chunks under about 1.5 KiB once there are millions of them.

## Reads: stay on the thread if the cache has the bytes

Cached 4 KiB reads, 128 at a time, with the node's whole cost including TLS; three runs:

| | Reads a second | CPU a read, us |
|---|---|---|
| Always on a pool thread | 33k, 34k, 35k | 83, 76, 72 |
| **`RWF_NOWAIT` first** | 104k, 81k, 82k | 20, 20, 23 |

A miss goes to one of three bounded queues: small, bulk and repair. A failed `RWF_NOWAIT` read has
already set the device to work, though, so those queues bound threads, and only the gateways' credit
bounds what bulk reads have at the device.

## Direct or buffered heap writes: a first look

This was later settled the other way, in [storage-speed.md](storage-speed.md). Direct writes are
first copied into an aligned buffer. Three runs of each:

| | Buffered | Direct |
|---|---|---|
| 4 MB chunks flat out, MB/s | 882, 852, 706 | 661, 759, 1,083 |
| CPU to write them, s/GB | 1.79, 1.28, 1.38 | 1.19, 1.05, 1.22 |
| CPU to read them straight back, s/GB | 1.15, 0.99, 1.10 | 2.02, 1.79, 1.85 |
| 4,000 slow uploads at 325 MB/s, CPU s/GB | 2.7, 2.3, 3.7 | 2.3, 4.1, 3.0 |
| 12 KiB put beside 300 MB/s, p50 ms | 1.3, 3.5, 0.9 | 2.5, 1.4, 1.1 |
| The same, p99 ms | 33, 36, 60 | 12, 28, 11 |
| The same with no bulk, p99 ms | 8, 12, 11 | 58, 25, 4 |

Direct saves about a fifth of the CPU on the way in, and costs more than that if the bytes are read
soon after. Buffered was the default for that reason alone. Direct had the better p99 beside bulk in
each of these pairs, but the last row shows how little that proves; it is the first thing to check
on a quiet machine. In one profile of buffered slow uploads, 29% of all samples were the kernel
clearing fresh pages for the cache.

## Failed syncs

After a failed `fdatasync`, Linux marks the pages clean, and the next one succeeds. So:

- A segment that has failed is never added to again.
- A heap file that has failed is distrusted from the last good sync onwards. That fails the seal of
  every open chunk with a block there, not just the one that asked.
- A failed record may be on the disk all the same, so its heap slots are kept until a restart.
- Recovery syncs each segment, and drops it from the cache before it checks a last batch. Otherwise
  a process that was killed and restarted would vouch for bytes that only the cache has.
- Nobody syncs through a shared handle, since each handle hears of a failure only once.

## How we know it recovers

The store runs on a simulated disk that tears writes at any byte, forgets unsynced names, and lies
after a failed sync as Linux does. A property test mixes seals, deletes, compactions, minimum epochs, errors,
kills and power cuts (during recovery too), and checks each restart against what was promised.

It passed 10,000 histories, and then a later run found a leak. When a large chunk's seal failed, its
retry succeeded, and a restart found both records, the blocks of the record that was discarded
stayed allocated until the next restart. Recovery now frees them, and 32,000 more histories passed.

To see whether the tests could fail, we removed ten safeguards one at a time. Six were caught.
These four were not: dropping the cache in recovery, killing a duplicate record in recovery, removing
a failed compaction's output before a delete, and keeping a failed record's slots. Each needs three or
four rare events in a row, which 256 random histories do not find. Two tests now walk through those
sequences step by step, and all ten are caught.

## Known limits

- A damaged entry is found by the scrubber while the node runs. If a restart comes first, the chunk
  is simply missing, and shows in its group's digest.
- Marks of damage are not kept across a restart. Reads and the scrubber find the damage again.
- If the device cannot read a table at all, the node did not start.
  [Now it does](unreadable-sectors.md).
- The engine uses Linux calls: `preadv2`, `fallocate` and `posix_fadvise`.
