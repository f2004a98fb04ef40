# The simulated operator left a new shard waiting for notes that were gone

**Found by** the simulator's seed 3, once other changes had given it a new history. Seed 270608501 once had the same.

**How it showed.** A shard on its latest disks served nobody, and waited for all its witnesses.

**Cause.** The test. Every storage node had been put on a copy from before the shard's first note. A node with no note counts as silent, so the shard
must wait for `catalog open --without`, as the status said. The simulated operator gave that order only for emptied disks.

**Fix.** It also gives it to a shard that was added in that rollback, if it waits only for nodes that went back. No check, seed or limit has changed.

**Test.** `a_cluster_keeps_its_promises_under_faults_and_recovers_after_them`.

**Topic:** In the tests.
