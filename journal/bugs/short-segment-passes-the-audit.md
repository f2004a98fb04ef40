# A `.small` file that was cut short still counted as good copies

**How it showed.** The small segments of each stopped node were truncated in turn. The cluster was
healthy at every step, and all 20 objects were lost.

**Cause.** A start reads a segment's table, which is at its front, and never compared the records'
places with the file's size.

**Fix.** An entry whose record ends beyond the file is marked as damaged at the start.

**Test.** `p1_h_chunks_beyond_the_end_of_a_segment_that_was_cut_short_do_not_count_as_copies`
printed `left: (3, 0), right: (2, 1)`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. The `.small` files of each
stopped node were then cut in turn by one byte, by half, to 100 bytes and to nothing, and its
`.large` and `.heap` files likewise, with the scrubber off and only a healthy report in between.
Every object read back.

**Cost.** None.

**Topic:** In the keeper and storage.
