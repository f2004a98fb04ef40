# An S3 request that is held up can commit after its resend has failed for certain

**Status:** fixed. An audit found it, as what was left of [a wider bug](late-attempt-commits-after-a-definite-resend.md).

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

**Fix.** It was first left open as too rare for its cure. `3cb3b402` took the first way, in the front only, and independent tests of the clients
found that a regression: a keyed write to a mistyped bucket got 500 for ever. The second way is now taken. The front's keys say `keeps_refusal`, and the
root stores a receipt in the commit that notes the refusal. A later request with that key finds it when it asks for the bucket's generation.
The libraries' keys know when their calls began, and still work once the bucket has been made.

**Cost.** A program that sends a key, and makes its bucket when it meets a 404, needs a new key, or gets the 404 again for a day. An SDK makes a new one by itself.
Each refusal is a row in the root for that day. If a bucket is made within a day of a refusal for its name, each keyed or SDK's write to it reads the root until that
day is over. A request that is held up for longer than a day counts as new; only a presigned one is still accepted then.

**Why the resend is not accepted again,** as it was at `195dfb0a`. We looked once more, by reasoning alone. The two runs differ only in the date of the signature, so whatever accepts the resend
goes by that. To give it to O-74 as the start of the call would let the held request through if the client's clock is ahead of the front's, which it may be by 15 minutes. To compare it with the refused
request's date fails for a job that has moved to another machine, and a presigned URL has no date of its own. Either brings back a write that takes effect after a certain failure, which is worse than a refusal.
P3.d and O-17 now name the exception.

**What is left.** A repeat still gets 500, which is never false, if it removes a version on a condition. [Other such cases were mended](retry-to-a-missing-bucket-gets-500.md).

**Tests.** `test_p2_e_a_missing_bucket_is_the_result_of_every_attempt` in `testing/interop/test_sdk_retries.py`, and
`test_p2_e_no_4xx_is_given_while_an_earlier_request_could_take_effect` in `test_repeats.py`.

**Topic:** In the clients and commands.
