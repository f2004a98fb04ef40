# Two tests of tails failed by chance

**Found by** an independent reading of the tests.

**How it showed.** `p1_h_a_note_leaves_before_the_commit_and_its_tail_is_replayed` and its neighbour failed in 8 runs of 60, waiting for a note.

**Cause.** The tests. Their storage nodes kept asking for a cluster map, which that shard never has, and those reads go through the log. If two
were in flight when the followers were killed, they held both places for entries, and the test's write was never proposed.

**Fix.** The shard suite's storage nodes get an address at which no catalog listens. No check or limit has changed.

**Test.** Both passed 100 runs of 100, at a load of up to 240 on 32 cores.

**Topic:** In the tests.
