# A download lost its version at a gateway that lacked its shard

**Found by** an independent test of [an earlier fix](gateway-that-lacks-a-shard-keeps-its-transfers.md).

**How it showed.** A client with one gateway paused a download, the object was replaced, and that gateway could not reach the shard for longer than `grace`. The download failed.

**Cause.** Only the reader's own gateway renewed the version's garbage note.

**Fix.** A read whose look is slow or fails has a keeper or another gateway renew the note, in batches. So does a get of a named version that fails for want of its shard, as the stand-in of a paused download is.
A renewal of a version that has no note changes nothing, so nobody need know whether it was replaced.

| Not built | Why not |
|---|---|
| The collector spares a shard's versions while a gateway says that it lacks that shard. | One paused download would stop every tenant's collection. |
| It spares them unless every gateway answers. | So would one dead gateway. |

**What cannot be mended.** A gateway that reaches no keeper, no other gateway and not the shard looks dead to whoever collects, and a dead one's versions must go in the end.

**Cost.** A new request between nodes, which older ones refuse. A version that is replaced during the fault is not counted against `max_pinned` until the gateway reaches the shard again.

**Tests.** `p4_d_a_keeper_renews_versions_for_the_only_gateway_while_that_lacks_their_shard` and `p4_d_another_gateway_renews_versions_for_one_that_lacks_their_shard_and_the_keepers`.

**Topic:** In gateways and the S3 front.
