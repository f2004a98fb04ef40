# The test of a crowd failed when reads were slow

**Found by** a run of CI on busy cores.

**How it showed.** In `p5_e_a_crowd_shares_its_reads_and_those_who_stall_hold_nothing`, the gateway read the object four times or more. It usually reads it once.

**Cause.** The test was wrong. A reader waits half a second for a shared read, twice, and then [reads for itself](../../docs/design/cache.md), so that nobody can hold it up.
With the storage nodes' links slowed to 2 MB/s, the object was read 7.5 times. The run that failed left no trace, so that this was its cause is inferred.

**Fix.** The test pauses the clock while the crowd reads, and steps it at a tenth of its speed at most. One crowd must meet the old bound.
With the clock quite still, the crowd sometimes stalled, probably in the gateway's queue for its cores, which a timer refills.
A first fix sent up to eight crowds, of which one had to. That would have passed sharing that failed now and then.

**Topic:** In the tests.
