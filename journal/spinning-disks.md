# A spinning disk gathers cells, reads ahead, and commits twice a second

A node of class `hdd` writes each cell in one place, reads all of it at the first miss, and lets half a second of seals
share their syncs. At 120 operations a second it then just carries its share of the farm, if its records are in the page
cache. Nothing in the format changed for it.

**Status:** in force. It was measured on a model, and not on a real spinning disk.

## The model

`throttle` wraps a node's disk in one arm and a page cache. Each operation costs 8.3 ms and then its bytes at 200 MB/s, so
with 32 MB/s to move, about 100 are left. We chose it over the kernel's throttle, which needs a block device for each node,
and over the tests' FUSE disk, which needs root. It gives no credit for reordering or for neighbouring reads. It does not
charge for inodes or for the file system's own fragments.

## The steps

The load is `python3 -m bench.spinning`: 8 MB/s to write and 11 to read on each of ten disks, in 3,300 streams of 50 KB/s. Each
row is one run of a development build. From the third on, the scrubber ran at 13 MB/s, as on a full disk.

| | Written, MB/s | Delivered to readers, MB/s | Operations a second: cells, records, writes | Commit p99, s |
|---|---|---|---|---|
| Reading ahead, and a round of seals every 300 ms | 5.2 | 3.2 | 96, 0, 13 | 18.6 |
| Each cell in one place | 6.8 | 11.2 | 77, 8, 20 | 11.1 |
| Eight reads at the disk and not 32; rounds of 400 ms, of any size | 7.95 | 8.8 | 64, 11, 24 | 1.3 |
| One commit a round, of 500 ms; the scrub kept out of the cache, which grew from 192 to 256 MiB | 7.97 | 11.2 | 80, 1, 15 | 1.1 |

**We had assumed that a cell lay in one place,** since it is sent in one append. But a link takes a block from each stream in
turn, and the node wrote whatever had arrived. So a read cost three seeks. We saw it only once the throttle logged each operation.

**Writes then starved** behind 32 reads, because the heap's one thread queued twice for every 4 MiB.

**Seals that share a sync still made two commits,** since the first woke the committer before the others had queued.

## The scrubber

It went in the order of ids, and read a piece's entry, record and blocks apart: by arithmetic 190 operations a second for 16 TB
in 14 days. In the order of the files it takes 3.1. That order also gives it a place that is three numbers, kept in the
superblock. The pass's last segment is one of them, or a node that restarts often and fills faster than it scrubs would never end a pass.

## What is left

A piece whose record is not cached costs a second seek. If none were, the farm's reads would need 50 more operations a second
than there are. The index could hold a piece's first slot, but its blocks' checksums would have to lie beside the blocks, which is
another format. Hedged reads, each decoded from six nodes, are about a twentieth of what the nodes send.

**Topic:** Storing bytes. A cell that was sent in one append had been written in several places.
