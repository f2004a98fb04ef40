# The status was healthy though a node could not start again

**Status:** narrowed. Some cases are open, and no fix for them has been tried.

**Found by** a review of what health rests on.

**How it showed.** With a running node's config, certificate or key missing or broken, the cluster was healthy. That is leave to restart it.

**Cause.** A node went on with what it had loaded, and at most logged a warning.

**Fix.** Every 5 s each server loads its config and its credentials as a start would, and a failure that lasts a second is a problem in the
status. S3 fronts and mirrors are not in the status, and `keelhaul serve` is not checked.

An independent test of that fix found that it left out part of `--check`: a gateway's `[s3]` with its keys, its own limits, and everyone's
`catalog.endpoints`. The two now share their code. The certificate of a gateway's S3 front, and whether `cluster_id` and a member's `shard` are the disk's, are still not checked.

**Cost.** A thread that sleeps, in each server.

**Test.** `p1_h_a_node_that_could_not_start_again_is_named`, `p1_h_a_node_whose_settings_a_start_would_refuse_is_named`.
[The script](../../testing/known-bugs/guarantees/healthy-though-a-node-could-not-start-again.py) of what is left is expected to fail. It has a wrong `cluster_id`.

**Topic:** In the keeper and storage.
