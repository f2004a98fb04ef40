# A keeper made an empty cluster in the middle of a recovery

**Symptom.** In 4 of the first 36 simulated histories with rollbacks, a gateway said that the bucket of a
saved object did not exist, or the recovery ended with "the shards are not empty". In each, an island had
two or more storage domains, and the operator had replaced them.

**Cause.** A keeper that finds no cluster map asks the storage nodes whether they have ever served, and
makes a first map if none has. Between the restart in a new generation and the load of the salvage, the
shards are empty for up to 20 s. If every storage node is new as well, nothing said that the cluster was
not. A restore had the same gap before, but its runbook started no keeper until the load had ended.

**Fix.** Only generation 0 makes a first map. Any other has come from a recovery, so its map is the one
that the recovery loads. The price is that emptying every folder no longer gives a new cluster once it has
been recovered: that takes a new folder from `generate`.

**Tests.** The mutant `founds-in-any-generation`, and
`p1_h_no_token_works_both_on_an_island_and_in_the_cluster_that_has_replaced_it`.

**Topic:** In the keeper and storage. New storage nodes cannot say that a catalog was lost.
