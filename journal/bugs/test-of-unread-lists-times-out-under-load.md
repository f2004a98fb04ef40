# The test of lists that nobody reads timed out on a busy machine

**How it showed.** `p5_l_lists_that_nobody_reads_stop_no_other_tenant_no_dial_and_no_operator` printed
`gave up waiting until the gateway takes no more requests, and makes no more answers`. With a load
average of 150 on 32 cores it did so in both runs that were left to end.

**Cause.** The test was wrong. Before it checks anything, it waits for the gateway to come to rest. The
gateway admits about 1,900 of its lists, and makes each in turn, of up to a megabyte. Its metrics showed
it doing so steadily, at 12 to 50 a second on that machine, which took longer than the wait's two minutes.

**Fix.** The limit is now on the time in which no request ends. The requests are finite, so the wait is too.

**Test.** The same one. [The change](../changing-fault-tests.md) is recorded.

**Attempt to break it.** Only read: the wait ends, and no check has changed.

**Cost.** None.

**Topic:** In the tests.
