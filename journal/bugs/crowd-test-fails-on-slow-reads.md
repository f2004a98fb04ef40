# The test of a crowd failed when reads were slow

**Found by** a run of CI on busy cores.

**How it showed.** In `p5_e_a_crowd_shares_its_reads_and_those_who_stall_hold_nothing`, the gateway read the object four times or more. It usually reads it once.

**Cause.** The test was wrong. A reader waits half a second for a shared read, twice, and then [reads for itself](../../docs/design/cache.md), so that nobody can hold it up.
With the storage nodes' links slowed to 2 MB/s, the object was read 7.5 times. The run that failed left no trace, so that this was its cause is inferred.

**Fix.** The test stops the clock while the crowd reads, so no read is overdue, and one crowd must meet the old bound.
A first fix sent up to eight crowds, of which one had to. That would have passed sharing that failed now and then.

**Topic:** In the tests.
