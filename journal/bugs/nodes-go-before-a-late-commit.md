# Silent nodes were let go while a gateway could still commit what they held

**How it showed.** It was found by reading, and has no script. Two storage nodes were removed while
they were down and a gateway was paused. They left the map, which is leave to wipe them, although
that gateway might have sealed a chunk on just those two. No run has lost an object in this way.

**Cause.** A pass that [could not wait for a gateway](late-commit-escapes-the-audit.md) kept the
cluster unhealthy, but still counted as proof that the nodes were not needed.

**Fix.** While two or more storage nodes are down, only a pass that has waited for every gateway
lets a node go. One node alone cannot have all of a chunk that was sealed.

**Test.** `p1_b_dead_nodes_are_not_let_go_while_a_gateway_may_be_about_to_commit_what_they_hold`
printed `[]`, for the changes that remained.

**Attempt to break it.** Two storage nodes and a gateway were killed, and the nodes taken out of the
topology. `apply` waited, and named the gateway. Once that was taken out too, it ended in four
seconds, and all 200 objects read back.

**Cost.** With two storage nodes and a gateway down, `apply` waits, and names the gateway, until
that is back or has been removed, or the nodes are given up.

**Since then,** [the audit's fence](../audit-by-its-fence-alone.md) has replaced the wait, and that test.

**Topic:** In the keeper and storage.
