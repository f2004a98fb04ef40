# Refused S3 requests were logged as `ok`

**Who found it, and how it showed.** An independent test of the access log. A refused attempt to make an object public was `head ok`,
a GET that got 412 was `get ok`, and a stranger's copy was missing from its source's log.

**Cause.** The front reported a refusal only if it had asked the cluster nothing, and only to the bucket in the URL.

**Fix.** An error carries the cluster's own as its cause, if it has one. The front reports every other, and to a copy's source too.
A 503 is left out, since its report would wait for the cluster that is missing.

**Cost.** One more request for each such refusal, in a bucket that has a log.

**Test.** `testing/interop/test_access_log.py`.

**Topic:** In gateways and the S3 front.
