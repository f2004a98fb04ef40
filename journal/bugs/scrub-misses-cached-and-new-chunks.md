# The scrub missed damage under the page cache, and came late to new chunks

**How it showed.** In an independent test of the storage node on XFS, three passes after a compaction found 190 of 204 damaged chunks. And a chunk that was saved just after a pass began was first read after two periods.

**Cause.** The scrub evicted 64 KiB at a time, and the kernel keeps a folio that a range covers only in part. A pass leaves out later chunks, and took the whole period.

**Fix.** It makes direct reads, or evicts the whole file where there are none. A pass is paced for half of the period.

**Cost.** One copy of each byte that is scrubbed, and twice the scrubbing on disks so full that the period sets the pace.

**Test.** `p4_f_a_read_past_the_cache_reaches_the_device_after_a_large_write`.

**Topic:** In the keeper and storage.
