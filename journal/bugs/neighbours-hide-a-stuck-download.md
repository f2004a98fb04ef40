# A trickle of other reads hid a stuck download from its timeout

**How it showed.** With a timeout of 2 s, a Go download that got no block went on waiting, for
as long as the same connection read a small object twice a second. Rust had the same rule.

**Cause.** A download is [excused](../moving-transfers.md) until so many blocks have gone by that it must
have had its turn: 64, and 8 for each stream. Nothing asked whether those blocks were a queue. With one
small read every 20 s, that is 24 minutes for a timeout of 30 s, unless the gateway gives up first.

**Fix.** A pong comes behind the blocks that were on their way. So if no block arrives between a ping and
its pong, the gateway had none to send. Blocks excuse a download only when they have kept coming for
half a second since that last happened.

**Not built.** To end every stream's turn at such a pong is simpler. But a stream that was given credit
just after the ping would lose its excuse, with a long queue about to form in front of it.

**Tests.** `t_41_a_neighbours_block_on_an_idle_link_is_no_queue_to_wait_in`, and in Go
`TestT41AStuckDownloadEndsOnTimeBesideNeighboursThatLeaveTheLinkIdle`. A first one for Rust paused the
storage nodes of a real cluster, and passed without the fix, probably since the gateway soon gives up on those.
