# What a failed write left on a node that was cut off held up its groups' moves

**How it showed.** A storage node was cut off from its peers under load. Every chunk became whole,
but in three of four cases [of the
scenario](../runs/audits.md#a-sick-storage-node-under-load) groups were still moving after
two minutes, and another node's drain had not ended. It has no script.

**Cause.** A write that only that node had sealed left a chunk that nobody could copy, and a move
waited for it until it was old enough to delete. Besides, the node had to fail twice in each of its
groups before it was replaced there, at ten seconds a time, while other repairs waited for their
turn.

**Fix.** A move does without a chunk that has no spare, cannot be copied, and is named by no record.
A leaver that has it then counts as silent, so the rule for ending the move is as strict as before,
and the chunk is not deleted. A node that is known to have stalled is replaced in a further group at its first failure there, and gateways prefer other
groups to its. They had tried a full node every few seconds, so some new chunk was nearly always short.

**Test.** `p1_c_what_a_failed_write_left_on_a_node_that_is_cut_off_holds_up_no_move` printed `gave
up waiting until the drain has ended`. The other two changes only save time, and have
no test of their own.

**Attempt to break it.** Under writes, one node was cut off from its peers and another from the
gateways. The gateways were then held for 30 s with commits pending, while a third node died and
groups moved. With five nodes and with nine, every one of 620 and 856 saved objects read back, also
once the cut was mended and the first node killed. One group waited for the mending, with one chunk
short. These ran on a debug build.

**Cost.** A lookup in the catalog for each such chunk.

**Topic:** In the keeper and storage.
