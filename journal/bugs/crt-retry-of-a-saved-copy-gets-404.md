# The retry of a saved copy by AWS's CRT client got `NoSuchKey`

**Who found it, and how it showed.** An independent test of the front, with Java's `S3AsyncClient.crtBuilder()`. The answer to a copy was lost, and its source was deleted.

**Cause.** That client retries beneath the SDK, and says `attempt=1; max=1` each time. The front refused what it took for a first attempt, and did not ask for its key's result.

**Fix.** It asks before it refuses such a client's copy.

**Cost.** One more request for each refused copy.

**Mended later.** If the write was saved and its key then lost its right, the retry got a certain 403. We had argued that a token with no rights can read no receipt, but that was our own rule.
Any token may now ask for the results of its identity's keys (O-109), and the front asks before it gives that client a 403. If the token has ended it cannot ask, and the answer is 500, with the cause.
A multi-delete and a change of a bucket are not asked about, since that client's own requests are for single objects.

**Tests.** The two for the CRT client in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
