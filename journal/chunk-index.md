# A storage node's index is short sorted vectors, at 49 bytes a chunk

A storage node keeps in memory where each of its chunks is. That index is made of *sorted runs*,
which are short sorted vectors, each split in two when it is full. They take half the memory of a
B-tree, and never pause to grow as a hash table does.

**Status:** decided in the first version, and still in force, but the runs are now [packed](segment-summaries.md). The set-up is that of [the entry on
the disk's layout](storage-layout.md).

## The options

We inserted ten million chunks in 256 groups, with ids nearly in time order, and 48 bytes to keep
for each.

| Structure | Resident bytes a chunk | Worst insertion |
|---|---|---|
| `HashMap` | 82 | 641 ms, to grow |
| A `BTreeMap` for each group | 96 | under 5 ms (noise) |
| Sorted runs, as first written | 96 | the same |
| **Sorted runs** | **49** | the same |

The hash table's pause rules it out, and it cannot list a group in pages.

**A wrong guess that a test had approved.** Our first sorted runs took twice the memory that they
should. The test added up the vectors' capacities and found 1% to spare, while the process was twice
that size. Shrinking a split run in place left a piece of free memory that was just too small for
any other run. Now the half that will grow keeps the allocation.

## What stays on the disk

The name of each chunk's object, the salt of its checksums and its list of blocks stay on disk. A
100-byte chunk takes 234 bytes there, the files that are prepared ahead included, so our bound on
disk use, 1.3 times the live bytes, cannot hold for chunks under about 1.5 KiB once there are
millions of them.

**Topic:** Storing bytes. A hash table paused for 641 ms, and a B-tree took twice the memory.
