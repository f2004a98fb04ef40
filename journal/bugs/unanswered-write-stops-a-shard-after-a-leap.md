# The mark of a write that was never answered stopped a shard after a leap

**Status:** fixed.

**Found by** an independent test of the catalog, for a gateway's mark. The proof's simulator showed it for a storage node's.

**How it showed.** A put committed on the leader and one follower, and got too few notes. That follower came back on an old disk, and rightly leapt with the third member. A gateway then
showed the put's mark, and the shard stopped for good, as one that had gone back in time.

**Cause.** Answers and notes carried the mark of the last committed write. A leap keeps only what is secured.

**Fix.** Answers carry the mark of the last secured write. A note keeps its mark, since it may be the one that confirms the write, and also says how far it was secured, and in which era.
A shard that has leapt since, and lacks only what is beyond that, counts the node as silent and records a doubt.

**Cost.** About 25 bytes in each note. If an operator wrongly vouches for old disks and only the last few writes are lost, the status warns of `writes_in_doubt` where the shard used to stop.

**Tests.** `p1_b_a_gateway_stops_no_shard_that_has_leapt_past_a_write_which_was_never_answered`, and the mutant `leapt-marks-stop`.

**Topic:** In the catalog.
