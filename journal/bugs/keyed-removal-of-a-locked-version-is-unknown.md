# The keyed removal of a locked version ended as unknown, for ever

**Found by** an independent check of a record against the promises.

**How it showed.** With a key, or in an SDK's retry, each attempt got 500 in place of 403.

**Cause.** A client could not tell a lock's `Forbidden`, which is the key's result, from a want of rights, which settles nothing.

**Fix.** `Failure.locked` says which it is, and the Rust and Go libraries heed it.

**Cost.** One more field in the protocol. Older clients answer as before.

**Test.** `o_14_the_keyed_removal_of_a_locked_version_fails_for_certain`, a case in the shared table of outcomes, and for the front,
`test_every_attempt_to_remove_a_locked_version_is_refused` in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
