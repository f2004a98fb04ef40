# Uploads that only seemed to rest never timed out

**Found by** an independent test of the clients.

**How it showed.** With no gateway in reach and a timeout of 3 s, these still ran after 45 s: Go's `Writer`, a `cp` from a cluster 150 ms away, and a `cp` of a pipe that had ended empty.

**Cause.** When its time was up, an upload guessed whether its source had anything. Rust asked for 100 ms and dropped the question. Go went by the size of a spool that was too full to grow.

**Fix.** The upload [listens to its source](../one-clock.md) all the while, and one that can be read again never rests. Go's caller wakes it before it waits for room. `cp` keeps its check of an empty pipe across questions.

**Tests.** `o_82_a_source_that_is_only_slow_to_answer_does_not_rest`, `o_82_a_pipe_that_ends_empty_while_its_cluster_is_away_fails` and `TestAWriterThatHasMoreToGiveEndsAtItsTimeoutWhileItsClusterIsAway`.

**Cost.** See that entry.

**Topic:** In the clients and commands.
