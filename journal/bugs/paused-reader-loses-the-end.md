# A reader that paused near the end of a download lost the end

**Found by** an independent test of the S3 front.

**How it showed.** After a pause of 390 s, downloads of 130 and 150 KB were reset.

**Cause.** The front closed a socket that still had unsent bytes, and the kernel gives up on such an orphan.

**Fix.** A connection is kept until its last byte has left, or its peer has gone.

**Cost.** Such a reader keeps its place, as one that pauses earlier does.

**Test.** `testing/interop/test_long_downloads.py`.

**Topic:** In gateways and the S3 front.
