# An SDK's retry of a change of settings undid a newer change

**Who found it, and how it showed.** It was left over from [the SDKs' retries](sdk-retry-is-applied-twice.md). A lost answer to
`put_bucket_acl` made a bucket public again after its owner had made it private, and brought back a lifecycle rule.

**Cause.** A change is guarded by the revision that it has read, and the front reads that anew for each attempt.

**Fix.** The front names the SDK's call, and the settings record keeps the last 64 such names in the same commit (O-125). A receipt
among the objects' would have been in another shard, and so in another commit.

**What is left.** A retry that comes after 64 more changes of its bucket is applied again. `Idempotency-Key`, which promises a day, is still refused.

**Cost.** Up to 515 bytes in a bucket's settings, and a new field in the request. Older records have none, and need no migration.

**Test.** `test_p3_a_a_retry_does_not_undo_a_newer_change_of_settings` in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
