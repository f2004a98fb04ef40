# A storage node was ready before it was safe to stop the next

**Found by** replacing three disks in turn as Kubernetes would, each once `/readyz` said so.

**How it showed.** With repair slowed to 5 MB/s, an object of 300 MiB was lost. By `keelhaul admin status` it was not.

**Cause.** `/readyz` meant only that a node serves, and it was the only gate that HTTP offered.

**Fix.** A storage node that has started is not ready until the leading keeper has seen that no chunk of its groups is short, by the count that the status uses, and has told that
process so. `/servez` has the old meaning, for `cluster start`, and systemd is still told at that point. The keeper also exports the status's verdict.

| Rejected | Why |
|---|---|
| A new path that is safe, beside the old `/readyz` | The default would stay the one that loses data. |
| Only a disk that was just formatted waits | A node cannot tell an old copy of its disk from its own, and needs a flag that survives a restart during the refill. |
| Ready once the map records its incarnation | That says that each chunk is on a write quorum, which is so before the empty disk has had anything. |
| Ready once the whole cluster has been healthy | A dead gateway would hold up every disk. |

**Cost.** No storage node becomes ready while no keeper leads, or while one of its groups has a dead member. The leader makes a report every 15 s.

**The other way round,** `cluster restart` waited for health, which a cluster with one dead disk never has. The report now says `may_stop_a_domain`, which forgives only
a dead storage node that has no part in any group and is no shard's witness. The links between the others are still tried.

**Test.** `p1_h_a_rolling_restart_ends_beside_a_dead_disk_once_that_has_been_rebuilt`, `p1_h_disks_that_are_replaced_in_turn_by_readyz_lose_nothing`, `p1_h_an_empty_disk_is_not_ready_while_the_others_cannot_say_what_it_lacks`.

**Topic:** In the keeper and storage.
