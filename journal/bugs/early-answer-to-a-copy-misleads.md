# The early 200 of a long copy hid its failure, and its version id

**Who found it, and how it showed.** Independent tests of the clients. Rust's `object_store` renamed an object while storage paused,
took the failed copy for saved, and deleted the source. boto3 got no `VersionId` for a copy of over 10 s.

**Cause.** After 10 s the front sends 200 and its headers, and later the outcome in the body. That client knows an error there only by
the words `InternalError` and `SlowDown`. The version's number is given only at the commit, so no early header can have it.

**Fix.** Every such error's message has `InternalError`, and keeps its own code. For a bucket with versions, boto3, the aws CLI and
Java's blocking clients get `100 Continue` in place of the early answer, unless a proxy has shown itself.

For AWS's other SDKs, and behind a proxy, an early answer that would lack its id ends in `InternalError`. The SDK retries, and its key's result comes at once, with every header.
boto3 does not say in its first attempt whether it will retry, so with retries off it gets that error for a copy that is saved.

**What was left, until [aliases](../copy-aliases.md) replaced both of those.** Clients that mark no retries, and the SDK for C++, still get no version id. Their retry would be another long copy. Interim answers make [Java's Netty
client](real-s3-clients-misread-the-front.md) return wrong bytes, and do not restart Go's timeout. Silence would fail every copy that
outlasts a client's patience. The SDKs' model has the id only in a header.

So for a client that takes no interim answer, the head must leave before the commit, and only a number that was reserved could be in it. A version's id is its number, and a name's numbers rise in the order of
their commits (P4.c). A put that commits during the copy would need a lower number than the reserved one, and any count of them may come. The copy would thus have to fail for each such put, or hold them all up, or ids would
have to be stored apart from numbers. That is a change of the catalog's format, and was not tried: this argument shows only that the front cannot mend it.

**Cost.** One read of the bucket's settings for each 10 s of such a copy.

**Test.** `test_a_long_copy_outlasts_its_clients_patience_and_ends_with_its_outcome` in `testing/interop/test_passing_time.py`.

**Topic:** In gateways and the S3 front.
