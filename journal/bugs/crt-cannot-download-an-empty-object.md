# AWS's CRT client could not download an empty object

**Found by** an independent test of the S3 front.

**How it showed.** Its first range got 416, and it gave up.

**Cause.** It looks for `ActualObjectSize` in the error, and the front gave the size only in `Content-Range`.

**Fix.** The error has that field.

**Cost.** None.

**Test.** `testing/interop/test_reads.py`.

**Topic:** In gateways and the S3 front.
