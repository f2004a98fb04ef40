# An old copy of a shard forgot the move of a range

**Status:** fixed for the root, and open for the source of a move if that is another shard. It was what was
left of [a wider bug](bug-cut-off-gateway-writes-to-a-lost-shard.md).

**How it showed.** A member of the root was copied, and a shard was added and given keys. Two of the
root's disks were then emptied, the third was put back on the copy, and the override was used. A gateway
that was cut off from the root confirmed 10 puts on the new shard which could not be read
afterwards. It was the same with `resume-collection`.

**Cause.** Nothing that is left of the root knows of the move, so the new shard is never told the era. When
a cluster gets its second shard, the old copy looks exactly like a cluster that never grew.

**Fix.** The storage nodes keep the epoch of the last move on their disks. The keeper begins a move only once
most of them have saved it, and repeats it in each round for those that were down or are new. After a pardon,
the root serves again only once a gateway has heard most storage nodes, and none knows of a later move
than the root's map does. Otherwise it stays held, the status says why, the keeper collects and moves
nothing, and `resume-collection` is refused.

A shard that was removed needs no exception, since the moves that emptied it are in the map's ranges. A move
that was called off leaves its epoch in the map. Each restore begins another record of moves, so neither the
restored catalog nor the folders from before it are held. An operator who has neither later folders nor a backup
can begin one too, with `resume-collection --forget-moves`.

**Tests.** They are in `testing/system/keeper/overrides.rs`. Without the fix:

| Test | It printed |
|---|---|
| `p1_h_a_root_from_before_a_move_stays_held_until_its_latest_folders_are_back` | "the root serves, though it has forgotten a shard" |
| `p1_h_a_root_from_before_a_move_is_accepted_only_if_the_move_is_given_up` | "a root that has forgotten a shard is accepted" |
| `p1_h_a_move_and_an_override_of_the_root_wait_for_most_storage_nodes` | "keys have moved, and most storage nodes do not know" |

The script needs the old root to serve, and so [has been replaced](changing-fault-tests.md).

**Attempt to break it.** No false hold came from three restores of one backup, the folders from before them, a
shard that was removed and added again, a move that was called off, an override in the middle of a move with no
keeper, full disks, an upgrade of a cluster that had already grown, or `serve`. The old script finds that the
root does not serve.

**What is left.** If the source of a move is not the root, and is overridden on a copy from before the move,
it believes that it still has the keys. Gateways with the present map are refused, and the status says that
the shard does not serve its keys. But one that has been cut off from the root since before the move can confirm
puts there. To hold such a shard as the root is held would make each override depend on the root, and
must leave room for the recovery of a move that is under way. That has not been built.
The script is `testing/known-bugs/promises/old-source-forgets-a-move.py`.

The root's own check rests on the storage nodes' disks. It misses a move if every node that answers has
lost its disk too, or has been put on a copy as old.

**Cost.** A move, an override of the root and `resume-collection` each wait until more than half of the storage nodes
that are not draining answer, on this version. A root from before a move serves no keys at all until the operator
has decided, even if the move has since been undone. Once keys have moved, each status reads the whole map. The map
has two new fields and the superblock one, and old folders still open. If a keeper of an older program
rewrites the map after a move was called off or given up, the root seems to have forgotten that move.

If two machines of three are lost with their storage nodes, an override alone no longer brings reads back, even
if no key ever moved. Storage nodes with new names and `admin apply` ended that wait within seconds. Empty ones
with the old names at new addresses did not, since their disks are awaited.
