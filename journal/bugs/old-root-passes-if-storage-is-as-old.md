# A gateway went on writing to a shard that the root and the storage nodes had forgotten

It was what was left of [a wider bug](old-copy-forgets-a-move.md).

**How it showed.** The root and every storage node were put on copies from before a shard was added, and the root
was overridden. A gateway that was cut off from the root then confirmed puts on that shard, which could not be read.

**Cause.** The new era is told only to the shards in the root's map, and nothing else could tell the gateway.

**Fix.** [No write is confirmed without a storage node](old-shard-passes-if-no-storage-node-has-its-marks.md), so
those pass the era on. Each reads it from the root with the map, and names it in its answer to a mark. It takes no
mark until it has read the root since its start, so the era need not be on its disk. After a loss, the root serves again only
once most of them have the new era. A gateway that has heard of a later era than a write's own reports that write as unknown.

The root's era can also fall, when it is put on other folders. So a gateway that afterwards reads an earlier era from the
root disregards the one that it heard of.

**Test.** Without the fix, `p1_h_no_put_is_confirmed_on_a_shard_that_the_root_and_the_storage_nodes_have_forgotten` printed "puts are
confirmed on a shard that the root has forgotten". The script passed unchanged, and has been deleted.

**Attempt to break it.** Its test passed eight times in eight, five of them on two busy cores. The rest was read, and not run. An answer's era
is taken in before its marks count as kept, and a restore stops no write for longer than a poll of the root. Nothing new was found.

**Cost.** An override of the root, and `resume-collection`, take up to a second longer, and need most storage nodes to reach the
root on this version. A storage node that restarts while the root is down takes no marks, as it takes no chunks. If they all
do, even deletes on other shards fail until the root is back. Every
node's poll of the map reads about a kilobyte more. The answers to `KeepMarks` and `RecallMoves` have a new form. No stored format has changed.

## What was left

A storage node that had been cut off from the root since before the override still named the old era. A gateway that was cut off too
went on confirming writes until another node answered one of its marks. Its reads of the forgotten shard were not stopped either.
And if the root had lost an earlier era too, the new one was later than that only by the announcing gateway's clock.
[A later fix](old-root-misses-a-gateway-cut-off-with-a-storage-node.md) deals with all three, and says what no fix can close.

**Topic:** In the catalog.
