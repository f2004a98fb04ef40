# A dead node's groups went to a node that could not copy them, and stayed there

**How it showed.** One storage node could not reach the others. After another died, ten chunks
stayed short for good, and the report did not name it.

**Cause.** A failed fetch was only logged.

**Fix.** Such a node [has stalled](full-cluster-cannot-grow-after-a-death.md), is replaced, and
is named by the warning `cannot_copy`. It is blamed only if it had a source to spare, since
otherwise the source may be what is cut off. A node also asks last the sources that did not answer
it before.

**Test.** `p1_c_a_dead_nodes_groups_do_not_stay_with_a_node_that_cannot_copy_them` printed `gave up
waiting until it is named`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. Every link between five storage
nodes was then cut for 40 s beside a dead sixth: the report blamed the nodes that could not copy,
and the cluster was whole three seconds after the links came back. With one node cut off that was
also a source, and another dead, it became whole in half a minute. Every object read back.

**Cost.** None. A link between storage nodes is found to be cut only when repair needs it.

**Topic:** In the keeper and storage.
