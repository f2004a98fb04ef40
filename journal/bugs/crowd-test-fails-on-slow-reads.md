# The test of a crowd failed when reads were slow

**Found by** a run of CI on busy cores.

**How it showed.** In `p5_e_a_crowd_shares_its_reads_and_those_who_stall_hold_nothing`, the gateway read the object four times or more. It usually reads it once.

**Cause.** The test was wrong. A reader waits half a second for a shared read, twice, and then [reads for itself](../../docs/design/cache.md), so that nobody can hold it up.
With the storage nodes' links slowed to 2 MB/s, the object was read 7.5 times. The run that failed left no trace, so that this was its cause is inferred.

**Fix.** A crowd that misses the bound, and has lasted half a second, is followed by another for a new object. One of eight must meet the old bound.
A quicker one that misses it fails at once. After the slowed crowd, the next read its object 1.06 times.

**Cost.** It is laxer: on a busy machine every crowd lasts that long, so sharing that failed only now and then would pass.
The cache's own tests count shared reads exactly, on a paused clock.

**Topic:** In the tests.
