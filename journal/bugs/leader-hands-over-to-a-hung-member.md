# A leader that was cut off from storage kept handing over to a hung member

**Found by** an independent test of the catalog.

**How it showed.** The leader of five lost its links to the storage nodes while the last member's disk hung. It chose that member 37 times in 40 s, and no put succeeded.
A new shard's leader that was cut off never handed over, so `apply` did not end.

**Cause.** Of the members that reached most witnesses it took the last, whether or not that one was replicating. It counted only nodes of its present list, and a new shard has none.

**Fix.** Among the members that reach more than it does, it takes the fastest that is replicating, as for any other hand-over. Domains count before nodes, and so do the former and the next list.

**Cost.** None.

**Test.** `a_leader_that_is_cut_off_from_storage_hands_over_past_a_hung_member`.

**Topic:** In the catalog.
