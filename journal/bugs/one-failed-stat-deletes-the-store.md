# One failed lookup made a member delete its store

**How it showed.** The `stat` of `store-N/complete` failed once, and `keelhaul serve` deleted its
whole catalog.

**Cause.** `Path::exists` is false for every error, and every store but the current one was removed.

**Fix.** Every lookup in the folder is now a `try_exists`. If no store is complete and the log has
been trimmed, nothing is removed, and that is reported as damage. A setting aside that failed
halfway no longer deletes the store at its second attempt.

**Test.** `p1_a_no_call_of_a_start_costs_a_write_by_failing::stat`, which without the fix printed
"sound files count as damaged". The script says "a lookup that failed once cost nothing".

**Attempt to break it.** The script passed on the release program. The audit's search then failed
some 260 calls of a member's start in turn, on all three members at once, and some 210 of a single
server's. Before the fix it had found this bug. Now it lost nothing, and no sound file counted as
damaged.

**Cost.** None.

**Topic:** In the catalog.
