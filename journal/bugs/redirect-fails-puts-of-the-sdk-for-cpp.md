# A ticket's redirect failed pyarrow's puts, and its old release's deletes

**Found by** an independent test of the S3 front.

**How it showed.** Small puts failed behind Caddy, and on a cluster whose commits took over a second. Every delete of pyarrow 14 raised an error, though it had deleted.

**Cause.** `Expect` was taken for proof that a body in chunks was unsent, and the SDK cannot rewind one. Its release 1.11.4 also holds the last answer to the redirect's `Content-Length`.

**Fix.** [No body in chunks is redirected](../twins.md). A redirect has no body and no length.

**Cost.** See that decision.

**Test.** `testing/interop/test_twins.py`.

**Topic:** In gateways and the S3 front.
