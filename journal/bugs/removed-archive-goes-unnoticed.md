# The status was healthy though the archive's files were gone

**Status:** fixed.

**Found by** an independent test of storage.

**How it showed.** The files `archive-*` were removed from each running node in turn. The status stayed healthy, and still gave the archive's size.

**Cause.** A node listed its volumes from memory, and only the end of a scrub read them.

**Fix.** The look for lost files, which comes every second, covers each volume's size and label too. The node then lists only what is left, and disowns its shelf, so the keeper takes a snapshot.
It does not stop as it does for a chunk's file, since a start would do no more than that.

**Cost.** One `open` a second for each file of the archive.

**Test.** `p1_h_a_node_that_loses_its_archive_is_not_ready_until_a_snapshot_has_replaced_it`.

**Topic:** In the keeper and storage.
