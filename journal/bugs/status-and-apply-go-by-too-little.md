# `apply` did not wait for a new node, and a keeper that was cut off answered every status

**Status:** fixed.

**How it showed.** An independent test of changes of topology added a storage node whose port was closed, and `apply` succeeded at
once. It also cut a standby keeper off from the catalog. Every status then blamed a sound shard, and no change could be seen to
end.

**Cause.** A node that never answered was unfit, so no move was due. A gateway took the first keeper's report, whatever it said.

**Fix.** Such a node is listed under `changes`. A gateway that has just read the map asks the next keeper, if a report says that
the root does not serve. A keeper that lacks only storage nodes, or another shard, is still believed.

**Cost.** One more read of the root for each status.

**Test.** `a_change_has_not_ended_while_a_new_node_has_never_answered` and
`a_standby_that_is_cut_off_from_the_root_does_not_answer_for_the_cluster`.

**Topic:** In the keeper and storage.
