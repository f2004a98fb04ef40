# Chunks in a full table waited behind those that waited for their room

**How it showed.** 3,000 uploads each sent a second block while their first was still on its way to
storage nodes that have room for 1,900 open chunks. Some failed, after 20 s.

**Cause.** Appends that open a chunk [keep their order](paused-uploads-fill-the-open-chunks.md) in a queue.
Every append that began before the node's first answer joined that queue, at its end. So a chunk could
get into the table, and then not be sealed, because its second append was behind those that waited for room.

**Fix.** A chunk has one place in each node's queue, which its early appends share.

**Test.** `p5_g_a_chunk_that_has_got_into_a_full_table_does_not_wait_behind_those_that_have_not`.
