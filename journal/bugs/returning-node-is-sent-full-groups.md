# A returning node was sent full groups in place of its empty ones

**How it showed.** `a_node_that_returns_is_sent_only_what_it_missed_whether_or_not_its_moves_have_ended` failed 2 runs of 13 on very busy cores, in an
independent review. The node kept all its bytes, and was sent up to 52% more.

**Cause.** A node got back only the groups of which it held chunks. The test puts 50 large objects in 28 coded groups, so several are empty, and more when
gateways avoid a slow node. Roomy disks are evened out by their counts of groups, with no regard to size, so the node then got full ones.
The model of the planner shows this with no timing at all.

**Fix.** The plan that gives a node its groups back also makes up its share with the smallest groups that there are, up to half of its own bytes.
To prefer small groups in every move would have left a new node with few of the old bytes, and spoilt the spread of repair's sources.

**Test.** `a_node_that_returns_is_not_sent_full_groups_in_place_of_its_empty_ones`. The test on real processes is unchanged.

**Topic:** In the keeper and storage.
