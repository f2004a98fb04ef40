# A new node inherited a removed node's maintenance

**Found by** an independent test of the keeper, whose script still showed it after a first fix.

**How it showed.** A node in maintenance was removed, and a new one was added under its name. When that died, nothing was repaired.

**Cause.** The first fix forgot the name in the keeper's next round. A node that was added before that round kept it.

**Fix.** The change of the map that removes a node also forgets its maintenance.

**Cost.** None.

**Test.** `p1_c_a_removed_node_leaves_no_maintenance_to_the_next_of_its_name`.

**Topic:** In the keeper and storage.
