# The keeper deleted saved bytes on the word of an old shard

**How it showed.** A shard's members were put on old copies while the three storage nodes that had
[the marks](old-shard-passes-once-its-witnesses-restart.md) of the later writes were down. The script printed
`the keeper has deleted the bytes of 15 of 100 saved objects`, and the latest folders did not bring them back.

**Cause.** A new keeper trusted the catalog once any one storage node had answered. That was enough for watermarks, which
every node has, but a mark is on three nodes at most.

**Fix.** A shard counts as current only if it was compared while every storage node answered, but for those of one failure domain.
The verdict holds for the shard's reign, so a shard that restarts is doubted by a keeper that stays, too.
Nodes that are being drained are not waited for, which is how an operator writes off the dead. The status says so.
Watermarks are raised as before, since to stop that would only hide later losses.

**Tests.** Without the fix, `p1_h_nothing_is_collected_by_an_old_copy_while_the_nodes_that_have_its_marks_are_down`
printed "the bytes of saved objects are deleted". `p1_h_a_new_keeper_collects_with_one_domain_dead_and_with_more_once_they_are_drained`
guards the other side. The script passed unchanged. No test covers the change of reign.

**What is left.** A write is confirmed once one node has its mark. If no mark of any lost write reached a second domain, and the
first is down, the keeper still trusts the copy. To wait for every node would let one dead node stop collection for good.
This is part of [a known issue](old-shard-serves-until-a-keeper-compares-it.md#what-is-left).

**Cost.** If storage nodes of two failure domains are silent when a keeper takes the lead or a shard has an election, then
collection, expiry and moves of key ranges wait until all but one domain's are back or being drained. Repair goes on.

**Attempt to break it.** The keepers kept running, cut off from the shard and from the nodes with the marks. Those nodes then died, and the shard came back on
a copy from the very reign that the keeper had last seen. In three runs no chunk was deleted within 25 s, with `abandon_after` at 5 s. By reading, the keeper trusts such a copy
until its own next write there has begun a reign, which takes a round or two. The two tests passed three times in three on busy cores.

**Topic:** In the catalog.
