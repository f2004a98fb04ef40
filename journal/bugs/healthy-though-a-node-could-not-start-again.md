# The status was healthy though a node could not start again

**Status:** fixed.

**Found by** a review of what health rests on.

**How it showed.** With a running node's config, certificate or key missing or broken, the cluster was healthy. That is leave to restart it.

**Cause.** A node went on with what it had loaded, and at most logged a warning.

**Fix.** Every 5 s each server loads its config and its credentials as a start would, and a failure that lasts a second is a problem in the
status. `keelhaul serve` is not checked.

An independent test of that fix found that it left out part of `--check`: a gateway's `[s3]` with its keys, its own limits, and everyone's
`catalog.endpoints`. Each role now has one loader, which a start, `--check` and the repeated check all call, so they cannot drift apart again.
What a start holds against the disk (`cluster_id`, `generation`, `shard`) is held against the running config, which the disk has accepted.

Separate fronts and mirrors were at first left out, since they are clients and no keeper knew them. Now the roster and the map list those of the
topology, and each report asks their `/startz`. Having them report to the cluster was the other way, but one whose token is gone or revoked could
not. The port is open to all, and an error may quote a file of keys, so the answer
gives no reason. One that is silent is a warning: it holds no data, and a firewall would otherwise have left an upgraded cluster unhealthy for good.
A front that was started by hand, outside the topology, is not known to the cluster. `cluster restart` lost its own check of them.

**Cost.** A thread that sleeps, in each server.

**Test.** `p1_h_a_node_that_could_not_start_again_is_named`, `p1_h_a_node_whose_settings_a_start_would_refuse_is_named`,
`p1_h_a_front_that_could_not_start_again_is_named`.

**Topic:** In the keeper and storage.
