# A lone job's retry got 500 from a front that had paused

**Found by** an independent record of requests under faults.

**How it showed.** The front found an attempt of the SDK for C++ and its retry together, and refused a third of the retries.

**Cause.** The retry found no mark, and then lost the race to leave the first.

**Fix.** It looks again, and shares that mark's key.

**Cost.** None.

**Test.** `testing/interop/test_twins.py`.

**Topic:** In gateways and the S3 front.
