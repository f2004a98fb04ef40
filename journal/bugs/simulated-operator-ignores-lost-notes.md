# The simulated operator left a shard waiting for a disk that was gone

**Status:** fixed.

**Found by** the simulator, with `--only-model` and seed 6 at `d3197c7e`.

**How it showed.** The roster could not be applied, since shard 0 waited for the notes of one storage node.

**Cause.** The shard had leapt, and had yet to open, when that node lost its disk. The other witnesses had restarted, so [the proof](../leap-needs-proof-without-any-one-domain.md) needed them all.
The shard rightly waited, and the status gave the command. But the operator followed that advice only during rollbacks.

**Fix.** The operator runs `catalog open --without` elsewhere too. It does so only after 20 s, if a member has asked for an operator's word in that history, and if every awaited node has just lost its disk.

Seed 14 at `209a8b3b` showed a second wait of this kind, in a cluster with one storage node. A power cut came just after a leap, so the only witness was no longer current, and the
root waited with every node up. That is safe: the returning member's log may already have been cut by the leap. The operator now creates `proceed-without-proof` there. The status says only
that the cluster map cannot be read, and the members' logs give the advice, in words about "nodes that are away". Both could be clearer.

**Cost.** None in the product. A disk that is lost between a leap and the first opening still takes an operator.

**Test.** `v_features_that_meet_on_one_name_keep_to_the_model`.

**Topic:** In the catalog.
