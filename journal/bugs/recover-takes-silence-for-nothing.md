# `recover` took a node that could not start for one that has nothing

**Found by** an independent test of the operator's tools.

**How it showed.** A restore with a program that was too old started no node, saved nothing, replaced the token key and began a generation, and only then failed. Every write since the backup was lost.
And a single server that had lost its catalog was told that its archive, which was whole, had nothing.

**Cause.** A silent node had to be abandoned only if it could be part of an island, and a stopped one cannot. Whether it had data was asked only for whole shards, and not at all in a restore.
A single server ends when its member fails, so its storage node was never heard.

**Fix.** Every member and storage node that does not answer, or cannot be read, stops the command until `--abandon` names it. If none answers, nothing goes ahead. A single server's two nodes are started
apart for the salvage. Its member cannot start on an empty folder, so that one case counts as empty without an answer.

**Cost.** A recovery beside one dead machine needs `--abandon`, and `catalog restore`, which has no such flag, refuses.

**Test.** `one_node_that_cannot_start_stops_a_recovery_and_a_restore_before_any_change` and `a_single_process_server_that_has_lost_its_catalog_is_recovered_from_its_archive`.

**Topic:** In the catalog.
