# An override forgot a new shard, or the move of a range

It was what was left of [a wider bug](cut-off-gateway-writes-to-a-lost-bucket.md).

**How it showed.** A shard was added and given keys while one of the root's members was down. The other
two disks were emptied, and the override brought back the map from before. A gateway that was cut off
from the root then confirmed 10 of 32 puts that could not be read afterwards. The same override of the
move's source gave it the range back, and a gateway with the old map confirmed 37 such puts. In both, a
quarter or more of all names timed out for good, also those of objects from before the loss.

**Cause.** A move is written down in the root, the source and the destination, and assumed that none of
them ever forgets a step.

**Fix.** No member can be left without a trace of the move, and the move is finished from that trace.

- It begins only once every member of the root has it in its map. So the new shard is told the era.
- The range is frozen only once every member of the source knows that it is departing. The departure
  names the shard's last pardon, and after another the range serves nobody.
- Whoever is refused asks the destination, or the map. If the range had arrived, the source gives it up
  again. If not, the copy begins again, since the source would reuse the numbers of its log's entries.
- A gateway does the same for the root before that serves again.
- The freeze also waits until every member of the destination has the copy. The source keeps its own copy
  until every one has taken the range, and the keeper gives it to them again if they have forgotten that.

To wait until every member of the source has the release itself would be simpler. But one dead member
could then leave the range with no owner.

**Tests.** They are in `testing/system/keeper/overrides.rs`. Without the fix:

| Test | It printed |
|---|---|
| `p1_h_no_keys_move_to_a_shard_that_an_override_could_forget` | "a key range is not where the cluster map says" |
| `p1_h_a_root_that_has_forgotten_the_end_of_a_move_does_not_take_the_range_back` | "get later/0: object not found" |
| `p1_h_a_move_whose_source_has_lost_writes_takes_along_all_the_later_ones` | "get later/0: object not found" |
| `p1_h_a_source_that_has_forgotten_the_end_of_a_move_serves_only_the_keys_that_it_kept` | "a range has two owners" |
| `p1_h_no_range_leaves_a_shard_that_an_override_could_give_it_back_to` | "put later/16: the outcome is unknown: timed out" |
| `p1_h_a_destination_that_has_forgotten_the_end_of_a_move_gets_the_range_again` | "a key range is not where the cluster map says" |
| `p1_h_a_shard_stays_on_the_map_while_an_override_could_give_it_its_keys_back` | "the shard may be switched off" |

No test loses the calling off of a move. The script can no longer set its scene, and
[has been replaced](../changing-fault-tests.md).

**Attempt to break it.** A second reading found that the first fix left the destination out, which could
even take a range that it had only half of. It also found that the source began its log for a move that
could not end. A run then showed that an override could bring back, with its keys, a shard that had been
removed and switched off, and the root waited for it for ever. So a shard leaves the map only once every
member of the root knows that it is empty. All three are mended. Eight moves under 5,336 puts, with 34 runs
of `resume-collection` and killed keepers, lost nothing. Nor did overrides of the source and of the root in
the middle of a move, after which the keys were moved back. After an override of the destination between
its copy and the sweep, the range was not served until `resume-collection`, which the status did not ask for.
Nothing was lost, and [the guide](../../docs/operate/catalog.md#the-override) now says so. The status
[now asks for it](overridden-destination-waits-unasked.md). The removal of a forgetful
source's stale rows was read, and seems sound. Mixed versions and a lost calling off were not run.

**What is left.** [An old copy from before the move](old-copy-forgets-a-move.md) has no trace of it, and needed a fix of its own.

**Cost.** A move waits while a member of the root, the source or the destination is down, and the
hand-over takes one more read. The removal of a shard waits for every member of the root. While a range moves, each read
of it takes a second read, and each command reads one more key. After an override of the source, or
`resume-collection`, a moving range waits half a second, or until the destination answers, and is copied
again. The guard, the record of an arrival and the release have a new field each. Old folders still open.

**Topic:** In the catalog.
