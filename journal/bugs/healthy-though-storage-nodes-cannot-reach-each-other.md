# The status was healthy though storage nodes could not reach each other

**Found by** an independent test of the keeper.

**How it showed.** With the link between two storage nodes cut, nothing was reported until a repair had kept failing.

**Cause.** Storage nodes dial each other only to repair.

**Fix.** For a report, each dials the others, and what it has not reached is a problem. That is left out while a node is down or failing, which is a problem already.

**Cost.** Up to 16 handshakes for each node and report, and 3 s more for a report that finds a broken link. To try every link of 1,000 nodes would take a million, so there it takes 63 reports.
A link that has worked is trusted for 5 s. The nodes' protocol has a new request.

**Test.** `p1_h_storage_nodes_that_cannot_reach_each_other_are_named`.

**Topic:** In the keeper and storage.
