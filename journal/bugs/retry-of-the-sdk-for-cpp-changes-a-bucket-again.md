# A retry by AWS's SDK for C++ made a deleted bucket again, or published a private one

**Who found it, and how it showed.** Both were left over from [the guard against its retries](retry-of-the-sdk-for-cpp-is-applied-again.md). The second took a token that may neither write nor delete.

**Cause.** The guard's marks are refused writes of a name in the bucket. They needed a bucket, and a right to write in it.

**Fix.** Whoever manages a bucket may send the delete of `?settings` whose condition no version can meet (O-43). A creation has its id for a key, and leaves its marks once the bucket exists.
A later one with that id makes the bucket only if the marks show that it is a new call.

**The first fix was too slow.** To look for marks in a missing bucket noted a refusal, which held the creation up for 3 s (O-74). That is the SDK's timeout, and one of eight forked pyarrow jobs
that each made and deleted a bucket got 500. Those lookups now note nothing. Only that trial showed it, since the suites do not assert on speed.

**What was rejected.** To refuse every retry would fail a creation whose first attempt never arrived.

**Cost.** A creation by that SDK needs the shard of that name too. Two that make one at the same moment may both get 200, as in S3's first region.

**What is left.** If a front dies between a later worker's creation and its mark, and the bucket is deleted before libcurl's immediate resend arrives, that makes it again. This was found by reading, and not shown.

**Tests.** `test_p3_a_nor_does_one_by_a_token_that_may_only_manage_and_read` and the next two in `testing/interop/test_shared_ids.py`.

**Topic:** In gateways and the S3 front.
