# An SDK's own retry undid a newer write

**Who found it, and how it showed.** An independent test of the admitted limits lost one answer to boto3. A put, a copy
and a delete each took effect twice, and a delete of `null` removed two versions. Others found that a completion ignored
its `Idempotency-Key`, that a renewed token forgot all keys, that a put's key removed a version, and that a saved
write's repeat could get 403.

**Cause.** Only `Idempotency-Key` made a key, and each operation decided for itself what to do with it. The label that
scopes keys was the name of the access key, which for the default pair comes from the token.

**Fix.** `retries::Attempt` is made once for each write. It takes `amz-sdk-invocation-id` for a key, and
`amz-sdk-request` tells a first attempt, whose errors stay definite. Every want of rights in a possible repeat is an
unknown outcome. Derived pairs have one label, and an `Idempotency-Key` is first looked for under the old one.

**What is left, and why it has no fix.** Some clients do not mark their retries. A listener that dropped three attempts
at one put saw these marks:

| Client | `amz-sdk-invocation-id` | `amz-sdk-request` |
|---|---|---|
| aws CLI 1.46.3 | The same | `attempt=1`, then 2 and 3 |
| rclone 1.75.2 | A new one each time | Always `attempt=1` |
| s3cmd 2.4.0 | None | None |

The source of minio-go has no such header. The other headers of rclone and s3cmd describe only the file and the time,
so a retry is just what a second run would send, and that must replace a newer object.

**Cost.** Each write from an AWS SDK takes one more round trip to its shard, to bind its key (O-72), and its receipt is
kept for a day, not 15 minutes. An `Idempotency-Key` with a derived pair takes another. Neither was timed.

**Tests.** `testing/interop/test_sdk_retries.py`, and the last four in `test_repeats.py`.

**Topic:** In gateways and the S3 front.
