# `/readyz` and `may_stop_a_domain` gave leave that the cluster could not bear

**Status:** fixed.

**Found by** an independent test of storage.

**How it showed.** A zone came back with flipped bits and an overdue scrub. The status was unhealthy, but every `/readyz` succeeded within a second, and replacing the next zone's disks lost objects.
And with two of five machines dead and rebuilt, `may_stop_a_domain` was true. 90 s after a third was stopped, no gateway served.

**Cause.** Each gate had its own reckoning. `/readyz` only compared digests, and the report did not know how gateways count storage nodes.

**Fix.** Readiness is now a part of the report's module, and uses its findings: a disk that cannot be trusted, crowded groups, short chunks, the audit and the archive. One function says
whether a disk is trusted, for the report, for readiness and for the node itself. A node also stops being ready when it finds damage or loses its archive, and a keeper's word counts only if it knew of that.
The count of nodes that a gateway must hear has moved to the model, and the report applies it to each domain.

`/readyz` does not simply follow `healthy`. Storage nodes would then not be ready before the gateways, or beside a dead front, and scripts start them in that order.

**Cost.** A storage node is ready a second or two later, and in a large catalog only after the snapshots that its start calls for. It is not ready while a shard is down. One that has been away for an hour is not
ready until it has read its disk, and nor is a node of its groups that starts meanwhile.

**Tests.** `p1_h_no_node_that_starts_is_ready_while_one_of_its_groups_has_a_disk_to_read_again` and `p1_h_no_domain_may_stop_while_gateways_could_not_do_without_it`.
The simulated operator restarts machines by each of the three gates.

**Topic:** In the keeper and storage.
