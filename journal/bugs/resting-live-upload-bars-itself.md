# A resting live upload barred itself

**Found by** an independent test of the admitted bugs.

**How it showed.** After an outage of 31 s and a stall of the writers, 8 of 32 live uploads failed with "no such multipart upload".

**Cause.** An attempt timed out and was cancelled for good, and the upload then went on all the same. Its gateway took the cancel for the writer's giving up (O-167).

**Fix.** The [clock](../one-clock.md) of a resting upload stands, so no attempt times out that another follows. An attempt with a garbled answer, and the stream that keeps a key during a long read, are cancelled with `MOVING` too.

**Test.** `o_167_a_resting_upload_gives_no_attempt_up_while_its_catalog_is_away`. None covers those two other cancels.

**Cost.** None known.

**Topic:** In the clients and commands.
