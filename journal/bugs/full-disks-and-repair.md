# Nearly full disks failed puts, took the room of small objects, and stopped repair in silence

**How it showed.** The first rehearsal of [the month](../the-month.md) drove its spinning disks to 99%, and 357 uploads
ended with `StorageFull`, which no client retries. Reading that path, and the planner's, gave three faults. Each was then
shown by a test of its own.

| Fault | Cause | Fix |
|---|---|---|
| An upload failed for good when two members of its group were full, though other groups had room. | The gateway judged the cluster by that one group. | It answers `Unavailable` while some open group has no member that it knows to be full. |
| Repair filled solid-state disks with bulk, to 99%. | A disk of the other class was a last resort with the usual limit. One dead spinning disk holds more than several of them. | Bulk may fill them to a half. |
| Groups that found no room stayed on a dead or draining node, and the status said only that chunks were short. | The planner passed over them. | The warning `no_room_to_move`, which a waiting `apply` prints too. |

To keep bulk off solid-state disks altogether was simpler. But with just nine domains of spinning disks, they are the only
place for a dead one's pieces.

We did not count how many of the 357 the first fix would have saved. Most came when nearly every disk was full.

**Tests.** `p1_e_one_full_group_is_not_a_full_cluster`, `repair_leaves_half_of_each_solid_state_disk_to_small_objects` and
`the_status_says_when_a_dead_node_s_groups_find_no_room_and_they_move_once_there_is_some`.

**Topic:** In the keeper and storage.
