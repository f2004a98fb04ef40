# A front's gauge showed more connections than its limit

**Who found it, and how it showed.** `test_p5_https_clients_that_stall_stay_in_the_budget_and_hold_up_no_native_stream` failed once on
busy cores, with 257 connections of 256.

**Cause,** which was only read. A connection gave up its place before it was taken off the gauge, so its successor could be counted first.

**Fix.** It is counted only while it has its place. That costs nothing.

**Test.** The same, in `testing/interop/test_gateway.py`. It meets the race only by chance.

**Topic:** In gateways and the S3 front.
