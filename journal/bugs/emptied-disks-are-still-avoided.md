# Disks that had been full were still avoided after they were emptied

**Found by** an independent test of storage, as a lead.

**How it showed.** After a full cluster was emptied, most nodes kept the warning `cannot_copy`. Two of ten then took so many writes that
they were full, with the rest at 45%.

**Cause.** By reading: a node that repair could not fill stayed marked for ten times `dead_after`, and gateways avoid its groups.

**Fix.** The mark of a node that has been 90% full goes once it is down to 80%. That run was not repeated, and nothing shows that
this is why an audit once saw mixed disks fill unevenly.

**Cost.** None.

**Test.** `a_node_that_stalled_for_lack_of_room_is_cleared_once_it_has_some`.

**Topic:** In the keeper and storage.
