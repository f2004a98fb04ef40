# A mirror copies no name while one shard of its source is down

**Status:** [mended](../mirror-places.md).

**Found by** an independent test of the mirror. `3cb3b402` and `fff2ca70` have it too.

**How it shows.** All members of one of two shards are killed. Writes to the other's names succeed, but none is copied, and the mirror logs that it is held up.
Promise 292 says that a failing name holds back no other.

**Cause,** by reading. A mirror learns of changes from the feed, and [a feed needs every shard](../../docs/design/failure.md#a-catalog-shard-is-down).
So does the lineage that it [saves ahead of each copy](killed-mirror-follows-a-recent-snapshot.md).

**What could mend it.** A feed that goes on without a shard, and says so, and a lineage that is renewed shard by shard. Both change the clients' protocol.

**Test.** `o_104_a_mirror_copies_the_other_names_while_a_shard_of_its_source_is_down`.

**Topic:** In the clients and commands.
