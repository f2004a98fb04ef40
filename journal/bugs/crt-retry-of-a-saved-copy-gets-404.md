# The retry of a saved copy by AWS's CRT client got `NoSuchKey` (open for a want of rights)

**Who found it, and how it showed.** An independent test of the front, with Java's `S3AsyncClient.crtBuilder()`. The answer to a copy was lost, and its source was deleted.

**Cause.** That client retries beneath the SDK, and says `attempt=1; max=1` each time. The front refused what it took for a first attempt, and did not ask for its key's result.

**Fix.** It asks before it refuses such a client's copy.

**Cost.** One more request for each refused copy.

**What is left.** If the write is saved and its token is then revoked, the retry gets a certain 403. It has the bytes of a first attempt, and a token with no rights can read no receipt, so no front can tell the two apart.
The one true answer to both is 500, which would take `AccessDenied` from every such client that has the wrong key. We chose not to, and built nothing.

**Tests.** `test_p3_a_the_crt_clients_retry_of_a_saved_copy_outlives_its_source` in `testing/interop/test_sdk_retries.py`, and
`testing/known-bugs/s3/crt-retry-with-no-rights-gets-403.py`, which is expected to fail.

**Topic:** In gateways and the S3 front.
