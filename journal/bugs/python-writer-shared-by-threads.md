# Threads that shared a Python writer saved other bytes than they wrote

**Found by** an independent test of the libraries.

**How it showed.** Records were doubled or missing, and the commit succeeded.

**Cause.** Two threads could take the same gathered bytes, or drop each other's. In asyncio, a small write during a commit was accepted and lost.

**Fix.** Writes and the commit take turns, in both writers. A commit is refused while a write has not ended.

**Cost.** One lock for each write.

**Test.** `test_threads_share_a_writer` and `test_a_write_that_races_with_a_commit_is_saved_or_refused`.

**Topic:** In the clients and commands.
