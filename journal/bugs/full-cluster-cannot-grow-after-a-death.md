# A cluster that filled up after a node's death could not be grown

**How it showed.** A dead node's groups filled the other three. Three new nodes then got nothing,
and puts failed.

**Cause.** Nothing replaced a newcomer that was full, and the stuck moves used up the allowance for
all others.

**Fix.** The keeper judges a member by its work. One whose fetches have copied nothing for
`dead_after`, for lack of room or of a link, has *stalled*. It is replaced in that group, moving or
not, but only by a fit node that has room for the whole group, so a cluster that is full all over
moves nothing. For ten times `dead_after` it gets groups only as a last resort. A move that waits
for a sick member does not count against the allowance.

**Test.** `p1_c_a_dead_nodes_groups_do_not_stay_with_a_node_that_has_no_room_for_them` printed `gave
up waiting until the new nodes have taken over`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. No other full cluster was tried.
The same code ran with every storage node stalled at once, by cut links, and the cluster was whole
three seconds after they were mended. By reading, a stalled member stays a leaver, so replacing it
loses nothing.

**Cost.** A new field in the cluster map. A disk that is too small for an equal share of groups is
tried again every ten times `dead_after`.

**Topic:** In the keeper and storage.
