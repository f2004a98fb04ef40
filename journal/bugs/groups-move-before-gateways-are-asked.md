# Groups could move to a node before the gateways were asked about it

**How it showed.** `p1_h_nothing_moves_to_a_shard_or_a_storage_node_that_the_gateways_cannot_reach`
failed once. A drained node was taken back while the gateway could not reach it, and got 148 chunks.
Its first groups moved 60 ms after the change of the map, too soon for any probe to have ended.

**Cause.** The keeper [asks the gateways](healthy-while-gateways-cannot-read.md) about the nodes
that have no group and are fit by the map of its survey. It then places groups by the latest map. If
another keeper had taken the node back in between, it was fit by the second map alone, and nobody had
been asked. The same held for a node that stopped being broken or stalled in that very round.

**Fix.** A node with no group that was not fit by the survey's map is not fit in that round. The map
has changed, so another round follows, in which the gateways are asked.

**Test.** `p1_h_a_node_that_is_taken_back_gets_no_group_on_the_word_of_an_earlier_survey` gives a round
those two maps, since real nodes meet the race only by chance. Without the fix it printed "it has a
group". The fault test is unchanged.

**Attempt to break it.** A second reader found nothing, by reading alone. The node is not left out for good,
since a survey with a later map never counts as a repeat, and it holds up no other move meanwhile.

**Cost.** Such a node may wait a second longer for its first groups.

**Topic:** In the keeper and storage.
