# A shard that every other disk had forgotten went on confirming puts

A shard is added. The root and every storage node are then put back on copies from before that. No note shows the
loss, so the root serves all names. The added shard still runs, and a gateway that is cut off from the root still
sends it half of them. Two shards confirmed writes of the same names: 15 of 32 puts in each of two tests.

It was found with [an override](../rollback-tests-reread.md), which `ef32bf44` took for a second sign of a loss. But the
override is not the cause. The same happens without one, and when a range has moved between shards that both exist.

**Cause.** The added shard was the only evidence, and nothing brought it to the root. Storage nodes took its notes
without asking whether the root knew of it.

| Option | Why not |
|---|---|
| The keeper stops a root whose map lacks a shard that leaves notes. | It needs a keeper, and comes after the wrong answers. |
| A storage node refuses the notes of a shard that is not on its map. | The keeper's roster puts the shard back on the map, with no ranges, and the notes are taken again. It also misses moves. |
| A cut-off gateway gives its mark of the root to the storage nodes. | It leaves up to 10 s of wrong answers. |
| A storage node voids the root's ticket, and gives it the shard's mark when it asks again. | The root visits one node a second, so in a large cluster a new disk would wait for many minutes. |
| Every note with a new mark waits for the root. | If the root died just after a move, the destination would confirm nothing. |

**Fix.** Before a range is activated, its destination records the root's last confirmed mark, and sends it to every
witness. A node can have gone back only if it has restarted, and a leader must then ask it again. So the check is made
only at an ask, and only if the node's own note lacks that mark. The node then has the root check the mark, and helps the
shard only if the root is still open. A put pays nothing for this but 25 bytes of its note.

The root can still serve until the forgotten shard meets a storage node, which is [a limit](../../docs/spec/guarantees.md#losses-that-go-unnoticed).
A shard that got its ranges from an earlier release has no such mark until its next move.

**Tests.** `p1_h_a_shard_that_every_other_disk_has_forgotten_confirms_nothing_and_stops_the_root` and
`p1_h_a_forgotten_shard_that_wakes_after_the_root_has_served_confirms_nothing_and_stops_it`.

**Topic:** In the catalog. A shard that gets a range records the root's mark, and storage nodes hold the root to it.
