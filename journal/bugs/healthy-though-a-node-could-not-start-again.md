# The status was healthy though a node could not start again

**Status:** fixed for the nodes that the status lists. Separate fronts and mirrors show it only in their metrics.

**Found by** a review of what health rests on.

**How it showed.** With a running node's config, certificate or key missing or broken, the cluster was healthy. That is leave to restart it.

**Cause.** A node went on with what it had loaded, and at most logged a warning.

**Fix.** Every 5 s each server loads its config and its credentials as a start would, and a failure that lasts a second is a problem in the
status. S3 fronts and mirrors are not in the status, and `keelhaul serve` is not checked.

An independent test of that fix found that it left out part of `--check`: a gateway's `[s3]` with its keys, its own limits, and everyone's
`catalog.endpoints`. Each role now has one loader, which a start, `--check` and the repeated check all call, so they cannot drift apart again.
What a start holds against the disk (`cluster_id`, `generation`, `shard`) is held against the running config, which the disk has accepted.

Fronts and mirrors run the check too, and export `keelhaul_could_start`, which has an alert and stops `cluster restart`. To list them in the status, a keeper
would have to know them, and they are clients of the cluster, often one on each transcoder. That was not built.

**Cost.** A thread that sleeps, in each server.

**Test.** `p1_h_a_node_that_could_not_start_again_is_named`, `p1_h_a_node_whose_settings_a_start_would_refuse_is_named`.

**Topic:** In the keeper and storage.
