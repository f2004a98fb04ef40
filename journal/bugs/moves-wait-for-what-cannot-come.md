# Drains and repairs waited for what could never come

An independent test of the keeper found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A dead disk with garbage on it never drained. | Its copy could be neither deleted, nor copied, nor read for its owner. That also ended its group's sweep. | An outsider with only such a scrap counts as silent, and the sweep goes on. | `p1_c_a_dead_disk_that_holds_garbage_can_be_drained` |
| One damaged last copy kept given-up nodes for ever. | The fetch failed, so the move never ended. | It ends without a chunk that nothing can mend, if no leaver is left to wait for. An outsider that has any of it keeps its chunks. | `damaged_last_copies_do_not_keep_nodes_that_were_given_up` |
| `--give-up` never ended once coded objects were lost. | Pieces that cannot be rebuilt counted as a rebuild under way. | Only what enough holders have counts. | `pieces_that_cannot_be_rebuilt_are_not_waited_for` |
| Two dead nodes stopped every other move. | Moves that waited for them used up the allowance. | They no longer count. | `moves_that_wait_for_two_dead_nodes_hold_up_no_others` |
| A death during maintenance was never repaired in a cluster of four. | The announced node counted as a sign of trouble in the network. | It does not, nor does a silent node that has no groups. | `p1_c_a_death_during_maintenance_is_repaired_in_a_cluster_of_four` |
| Last copies were copied at 8 a second beside a dead shard. | Each waited to hear whether it was garbage. | Once one question fails, the rest of that stretch is copied unasked, and later ones get a second. | |

**Cost.** Beside a shard that is down, repair may copy the garbage of others, which the sweep then removes. A fixed limit of 2 s for each question did that on busy cores too.

**Topic:** In the keeper and storage.
