# A delete that was reported as a definite failure took effect later

**How it showed.** A delete timed out while its connection's socket was full, and the Rust client said
that it had had no effect. It left once the link moved again, and removed an object that had been saved
since. Simulator seeds 31001936 and 47001794 showed it too.

**Cause.** An attempt counted as failed unless its END had left. But for every write except a put, the
gateway acts on OPEN alone, and a cancelled stream still sends its OPEN.

**Fix.** The default is turned round (`crates/client/src/doubt.rs`). An attempt is in doubt from the
moment that it has a stream. Only a `NoEffect` clears it, and there are two ways to make one: the
gateway has refused the attempt, or it is a put that was cancelled before its END left. Every error of
an operation comes out of `Doubt::verdict`. The Go client had no such bug, and now counts in the same
way.

**Test.** `p2_e_a_delete_that_waits_behind_a_full_socket_is_not_called_a_failure` printed `"timed out:
waiting for an answer", and yet the object is gone`. Both seeds pass, and `make test` replays them. The
script exits with 0.

**Attempt to break it.** From Python, a delete, a copy, the making and the deleting of a bucket, and
two small puts were each left behind a full socket until they timed out. The first four were
unknown, and the puts, which failed for certain, never took effect. The Go side was only read. The
script is right on the release program.

**Cost.** A write other than a put that gives up with its OPEN still queued is now unknown, even if the
connection then dies and nothing is sent.

**Topic:** In the clients and commands.
