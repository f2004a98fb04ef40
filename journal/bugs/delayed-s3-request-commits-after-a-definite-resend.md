# An S3 request that is held up can commit after its resend has failed for certain

**Status:** open. It is what is left of [a wider bug](late-attempt-commits-after-a-definite-resend.md), and
cannot be mended while a key works once its bucket has been made.

**How it shows.** A put with an `Idempotency-Key` is held up in the network, or in the socket of a paused front. Its
resend gets `NoSuchBucket`. The bucket is made, the first request arrives, and the put takes effect, once.

**Cause.** A call shows that it is later than a refusal by how long it has been running (O-74). The front can count that
only from when it read the request. The same goes for a native client that does not follow O-72 and O-74.

**Why no fix keeps all that is promised.** The script has two runs. In both, a put is refused, the bucket is made, and then the same
bytes arrive. In one they were sent before the refusal, and in the other after it. No node can tell which, and the client is
not ours. So each way out gives up something else:

| Way out | What it comes to |
|---|---|
| Call a missing bucket unknown | It was built. S3 then never says `NoSuchBucket` under a key, nor does a command exit with 3. |
| Refuse both, by keeping the refusal as the key's result | See below. A program that makes its bucket when it meets a 404, and sends the put again, fails with no fault at all. That breaks P3.d and O-17. |
| Go by the date in the signature | It takes the client's wall clock, and a presigned URL has the same date in every request. Not built. |

The bug needs two requests with one key at once, a stall before any front has read the first, and a bucket that is made
during the stall. It applies a write that its sender had asked for, once. The cure would stop every such program, always.

**Test.** `testing/known-bugs/clients/delayed-s3-request-commits-after-a-definite-resend.py`, which is expected to fail.

**Topic:** In the clients and commands.
