# At a quota, the retry of a saved write by AWS's SDK for C++ got 403

**Who found it, and how it showed.** An independent test of the front, with a copy that filled the quota and lost its answer. Changes of tags got 403 too.

**Cause.** [The guard's mark](retry-of-the-sdk-for-cpp-is-applied-again.md) is a put, which a quota refuses before it tests the condition. That refusal was passed on as certain.

**Fix.** The mark is then left by a change of metadata, which needs no room. A retry that cannot leave its mark has an unknown outcome.

**Cost.** One more request for each mark at a quota.

**Test.** `test_o_141_a_quota_refuses_neither_the_retry_of_a_saved_write_nor_a_change_of_tags` in `testing/interop/test_shared_ids.py`.

**Topic:** In gateways and the S3 front.
