# Under fast writes the scrubber never left its first group

**How it showed.** With new chunks coming faster than it read, it found one of two damaged chunks,
however long it ran.

**Cause.** It left a group only when no later chunk existed, and new chunks sort last.

**Fix.** A pass notes each group's last chunk when it begins, and stops there.

**Test.** `p4_f_the_scrubber_gets_round_every_group_however_fast_new_chunks_come`, which is the test
that showed the bug, printed `writes are the faster, left: 1, right: 2`.

**Attempt to break it.** It was read, and its test is the patch that showed the bug. With real
nodes, a fast scrubber found damage beside steady overwrites and restarts. Writes that outrun the
scrubber were not tried on a whole cluster.

**Cost.** None.

**Topic:** In the keeper and storage.
