# After two restores, overwritten objects had neither version

**Found by** an independent test of the operator's tools.

**How it showed.** A backup from before a cluster grew was restored, objects were overwritten, and then a backup from after the growth was restored. Nearly half of the later versions could not be read, and none was listed as lost.

**Cause.** The first restore guessed the scheme of each group that its map lacked and that had no chunks. So empty groups of 4+2 came back as groups of copies, and were written to. The second backup's map had those numbers as 4+2.

**Fix.** A restore takes the schemes of such groups from the salvages' maps.

**What is left.** It still guesses if no salvage has a later map, which takes the loss of the root and its archive, or if the cluster has become too small for that scheme.

**Test.** `a_restore_from_before_a_cluster_grew_gives_no_group_another_scheme`.

**Topic:** In the catalog.
