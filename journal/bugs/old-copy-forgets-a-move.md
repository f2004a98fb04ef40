# An old copy of a shard forgot the move of a range

**Status:** fixed, for the root and for [the source of a move](#the-source-of-a-move), but for what is said to be left of the root. It was what was
left of [a wider bug](cut-off-gateway-writes-to-a-lost-shard.md).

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

The script needs the old root to serve, and so [has been replaced](../changing-fault-tests.md).

**Attempt to break it.** No false hold came from three restores of one backup, the folders from before them, a
shard that was removed and added again, a move that was called off, an override in the middle of a move with no
keeper, full disks, an upgrade of a cluster that had already grown, or `serve`. The old script finds that the
root does not serve.

**What is left.** The root's own check rests on the storage nodes' disks. It misses a move if every node that answers has
lost its disk too, or has been put on a copy as old. The root then serves without the new shard, but
[the storage nodes stop a gateway that still writes there](old-root-passes-if-storage-is-as-old.md),
[even if some are cut off with it](old-root-misses-a-gateway-cut-off-with-a-storage-node.md).

**Cost.** A move, an override of the root and `resume-collection` each wait until more than half of the storage nodes
that are not draining answer, on this version. A root from before a move serves no keys at all until the operator
has decided, even if the move has since been undone. Once keys have moved, each status reads the whole map. The map
has two new fields and the superblock one, and old folders still open. If a keeper of an older program
rewrites the map after a move was called off or given up, the root seems to have forgotten that move.

If two machines of three are lost with their storage nodes, an override alone no longer brings reads back, even
if no key ever moved. Storage nodes with new names and `admin apply` ended that wait within seconds. Empty ones
with the old names at new addresses did not, since their disks are awaited.

## The source of a move

**How it showed.** A shard other than the root gave keys to a new one, and was then overridden on a copy from
before that. Its guard still said that it had them. A gateway that had been cut off from the root since before
the move confirmed puts there, which could not be read afterwards. If the move was still under way, any gateway could.

**Fix.** A pardon leaves such a shard *unchecked*, and it then refuses gateways. One that is refused reads the
pardon, then the root's map, and then the shard's guards. In one compare-and-swap it ends the wait, and puts in
doubt each guard that is older than the map's range. If the map's move has begun to copy a range, that gets the move's
own departure back, and the move recovers as after any other override. No record is removed. The map is not used
while the root counts as gone back in time, or may have forgotten a move itself.

To hold the whole shard would be simpler. But the guard that a finished move leaves behind looks just like one
that has forgotten a move, so a sound shard could be held for good. To put that guard in doubt does no harm.

| Test | Without the fix it printed |
|---|---|
| `p1_h_a_source_on_a_copy_from_before_a_move_confirms_no_put_that_cannot_be_read` | "a confirmed put cannot be read: Ok(None)" |
| `p1_h_a_source_on_a_copy_from_before_a_move_that_is_under_way_finishes_it` | "get later/0: object not found" |

The script, `old-source-forgets-a-move.py`, passed unchanged on a debug build, and has been deleted.

**Attempt to break it.** Nothing ended the doubt if the root was then put on a copy of the same age, and the move was
given up with `--forget-moves`. The shard's keys stayed out of reach. Now the check that follows ends it, which
`p1_h_a_source_on_a_copy_from_before_a_move_serves_again_once_that_is_given_up` shows. Without that mend the
test had not ended after three minutes, and was stopped.

These held: both shards overridden at once; `resume-collection` after a shard was added, removed and added again, and
after a restore; an override of a sound source during and after a move, and of one on an old copy during a move, also
together with its destination. With only gateways of an older program, the shard refused them while the status named no
problem, until one gateway was upgraded.

**What was left.** The keys that the shard kept of a range that was split stayed out of reach, and three more holes were
suspected. All were real. [Their fix](old-source-does-not-serve-the-keys-that-it-kept.md) replaces the doubt that is described here.

**Cost.** After an override or `resume-collection`, the first requests to such a shard wait for a few reads and a write. They
fail for as long as no gateway that uses the shard reaches the root, or the destination of a move that the shard
has no trace of. A gateway of an older program cannot end that wait. The lineage has a new field, and old folders still open.

**Topic:** In the catalog.
