# A keeper that reached no storage node kept the lead

**How it showed.** With the leader cut off from the storage nodes, none of 50 objects got its third
copy.

**Cause.** To lead took only the root shard.

**Fix.** While the map calls any node down, each keeper counts the nodes that it reaches, and tells
whoever dials it. A leader that is outdone four times in a row resigns, and stands again only after
a term.

**Test.** `p1_c_a_keeper_that_reaches_no_storage_node_gives_up_the_lead` printed `gave up waiting
until it is repaired`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. The leader was then cut off from
two storage nodes, and the standby from a third. The lead settled, and did not change hands in the
last 15 s of 40. The cluster was healthy again once the links were mended.

**Cost.** While a node is down, each keeper asks every storage node for its status once more each
second. A report from the keeper that is cut off still says that those nodes do not answer.

**Topic:** In the keeper and storage.
