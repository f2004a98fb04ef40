# Uploads that had only paused ended as `Busy`

**How it showed.** Of 16,000 uploads that sent one block and paused, beside storage nodes of 32 MiB,
those beyond about 14,000 failed. At 550 KB each, the table of open chunks was full at 3,455.

**Cause.** A node refused an append when its table was full. The gateway had let the blocks go once
its sockets had taken them, so it could not try again. And nothing made it seal a chunk before
`max_chunk_age`.

**Fix.**

- Every answer to an append or a seal says whether the table is half full. A chunk that hears so is
  sealed within 250 ms, which frees its entry. New chunks are refused only at three quarters.
- An append keeps its blocks until it is answered if its chunk is new to the node, or the node is
  crowded. After `Busy` it tries again every 20 ms, for 20 s, and gives its write permit back meanwhile.
- Appends that open chunks keep their order while they wait. In a random order, each node's table
  could fill with chunks that the others lack, none of which could be sealed.
- The node takes the room before it writes the blocks, and a chunk's list grows by an eighth, where it
  doubled.

**Not built.**

- *Waiting on the node.* Appends that wait there hold the gateway's write permits, so the open chunks'
  last appends could not pass, and no chunk could be sealed.
- *A reservation before each chunk.* It costs every chunk a round trip, and does not cover its growth.
- *Waking idle chunks.* A gateway whose uploads have all paused hears no answers, so the node would have
  to call it. Chunks that never heard hold about half of the table at most, and go at `max_chunk_age`.

**Cost.** While a node is crowded, its chunks are small, so objects have more of them and uploads
make more checkpoints. That begins at half of the table, where uploads used to work up to three quarters.
More `node.memory` on the storage nodes avoids it.

**Test.** `p5_g_more_uploads_may_pause_than_storage_nodes_can_keep_open`.
