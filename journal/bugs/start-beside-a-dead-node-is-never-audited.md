# A storage node that restarted beside a dead one was never ready

**Status:** fixed.

**Found by** an independent review of the readiness gates.

**How it showed.** One node of five died, and another restarted before the rebuild had ended. The status said for good that the audit of its groups had yet to end.
No domain could stop, and every storage node that started stayed at 503.

**Cause.** A group of both nodes is not intact, so it is counted only if a pass has vouched for each occupant. A silent one never qualified. It stays an occupant until the group has been counted.

**Fix.** A dead node that has left all its groups, and holds up a start, calls for a pass. That pass does without the node, and records 0 as its incarnation, which lets the group be counted.
Taking any silent node as audited would have been shorter, but unsafe: the last pass may have found a chunk only on that node, before it died.

**Cost.** One more urgent pass, after the rebuild. The map's format is the same.

**Test.** `p1_h_a_node_that_restarts_beside_a_dead_one_is_ready_once_that_has_been_rebuilt`, and `p1_h_a_start_beside_a_dead_former_member_is_counted_only_after_a_pass_without_that_one`.

**Topic:** In the keeper and storage.
