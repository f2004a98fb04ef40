# An S3 error had a name's control characters

**Found by** an independent test of the S3 front.

**How it showed.** The answer was no XML, and an escape sequence reached whoever printed it.

**Cause.** Only `Resource` was encoded, and the message quotes the name too.

**Fix.** Every error is encoded whole, in the one place that completes it.

**Cost.** None.

**Test.** `testing/interop/test_public.py`.

**Topic:** In gateways and the S3 front.
