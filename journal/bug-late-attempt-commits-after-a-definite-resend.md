# An earlier call's attempt can commit after its resend has failed for certain

**Status:** open.

**How it showed.** A put with a key waited in a paused gateway. Its resend got `BucketNotFound` from
another. The bucket was made, the first gateway woke, and the put took effect. It was found in trying to
break [the fix for resends](bug-resend-of-a-saved-write-is-called-a-failure.md).

**Cause.** That answer, like `BucketExists`, `BucketNotEmpty`, `PartMismatch` and `StorageFull`, shows
that the key has no result yet. But it is not recorded as the result, so nothing stops a later commit.

**Fix.** None yet. The client could call these outcomes unknown, but then no first use of a key could be
told that its bucket is missing, and scripts rely on that exit code. The fix that is left to try is for
the catalog to record the refusal. It would have to stop only the attempts that began before it, so that
the same key still works once the bucket exists, and it must not let writes to buckets that do not exist
fill a shard.

**Test.** `testing/known-bugs/clients/late-attempt-commits-after-a-definite-resend.py`, which is
expected to fail.
