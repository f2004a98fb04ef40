# The shipped HAProxy config refused segments while the last front was late

**Found by** an independent test of the admitted limits.

**How it showed.** With one front away and the other held up for 3 s, puts got 503. The test of a rolling restart had failed so by chance, on busy cores.

**Cause.** With no `timeout check`, a check has only its interval of 500 ms.

**Fix.** `timeout check 10s`. A draining front answers its check at once.

**Cost.** A front that hangs gets requests for 20 s before it is left out.

**Test.** `testing/interop/test_restarts.py`.

**Topic:** In gateways and the S3 front.
