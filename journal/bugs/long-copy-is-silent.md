# A long copy timed out at its client, and then took effect

**How it showed.** boto3 and nginx wait 60 s for a byte. The front sent none until a copy had ended. A
change of tags is a copy too.

**Fix.** After 10 s, and every 10 s from then on, the client hears something.

| Option | Outcome |
|---|---|
| `200` at once, as S3 does | Every refusal would lose its status. |
| `200` after 10 s, spaces, and the outcome in the body | Chosen for copies, where S3's reference tells clients to look. |
| The same for tags, with the body cut short on failure | Built, and taken out. boto3 saw the failure. But minio-go 7.4.1 returns success for any `200` to `PutObjectTagging`, by its source, so an outage would have passed for success. |
| `102 Processing` | Python's `http.client` takes any 1xx but 100 for the final answer. |
| `100 Continue`, repeated | Chosen for tags and multi-deletes. The status stays true. hyper cannot send it, so the socket does, when hyper flushes. |

A timer that waits for the final head is not restarted by `100 Continue`, so such a client still times
out, with an unknown outcome. Only a change of metadata that copies nothing will cure that.

**Tests.** Slowing the gateways for a minute was unsteady, as the copy sometimes ended with a 503.
`test_passing_time.py` pauses them for 15 s, under a boto3 that waits 14 s: without the fix,
`ReadTimeoutError`. `a_copy_of_an_hour_is_never_silent_for_long` covers the rest, on a paused clock.
