# Chunks that were open when a move began stayed short until it ended

**How it showed.** While groups moved beside uploads, the status now and then said that one chunk was short. We took that for a slip of the
report's, and found the cause by reading.

**Cause.** The report was right. A chunk that is open when its group begins to move is sealed only on the members that stay. A group had one
repair at a time, and its move went from the oldest chunk on. So the chunk stayed a copy short, and the cluster unhealthy, for seconds in our
runs, and would have for hours on full disks.

**Fix.** Beside each move, a second loop lists the chunks that are younger than the leaver's last, and repairs those that are short. A node gives
its fetches turns, where it took them in order, so that one chunk does not wait behind the batches of eight moves.

To look between two stretches of the move needed no second loop, but a stretch can take a minute. To look each second for ever would cost
the keeper about 100,000 requests a second when 4,000 groups move, so the pauses grow. A chunk that falls short three hours into a move can thus wait six minutes.

**Test.** `p1_c_chunks_that_were_open_when_their_groups_began_to_move_do_not_wait_for_the_moves`.

**Topic:** In the keeper and storage.
