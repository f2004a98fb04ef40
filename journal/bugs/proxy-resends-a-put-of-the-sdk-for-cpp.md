# nginx sent a put of pyarrow's again, and it undid a newer one

**Found by** an independent test of the S3 front.

**How it showed.** A front saved a put and lost its connection. nginx, with its defaults, sent the put to the next front, which applied it again.

**Cause.** A body in chunks with no `Expect` got a new ticket at each arrival, since libcurl cannot resend it. A proxy can. The CRT client's unmarked retries under that SDK were applied again in the same way.

**Fix.** [Its ticket is its second](../twins.md). Each request of that CRT client is taken for a possible retry.

**Cost.** The resend gets `500` if the object has changed. So does a forked job's put of the same bytes in the same second.

**Test.** `testing/interop/test_twins.py`, in which HAProxy does the resending.

**Topic:** In gateways and the S3 front.
