# A forked job with another `User-Agent` was confirmed, and not applied

**Found by** an independent test of the S3 front.

**How it showed.** Behind a proxy that replaced the header, the second of two forked pyarrow jobs got the first one's result.

**Cause.** Only that header, which is not signed, showed that an invocation id may be shared.

**Fix.** An id that is a UUID in capitals counts as shared, since only the SDK for C++ writes those. Such a request [is not redirected](../twins.md).

**Cost.** Programs that are built on that SDK and name themselves pay two more commits for each write.

**Test.** `testing/interop/test_twins.py`.

**Topic:** In gateways and the S3 front.
