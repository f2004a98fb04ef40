# The cluster was healthy while no gateway could read anything

**How it showed.** A firewall let the keepers, and not the gateways, reach a new shard, and later
the storage nodes. `apply` moved keys to that shard, reads failed, and the status was healthy.

**Cause.** The report rested only on what one keeper could reach.

**Fix.** For each report, the keeper has every gateway probe every shard, catalog member and storage
node. A link that keeps failing counts, even if a bare connection is accepted. A gateway that
cannot reach one which the keeper can is a problem. A new shard or storage node is given nothing
while most gateways cannot reach it.

A keeper has no token, so it asks with its hello, and the answer is in the refusal. At first
[anybody could ask that](strangers-can-question-a-gateway.md).

**Test.** `p1_h_it_is_not_healthy_while_a_gateway_cannot_reach_a_shard_or_a_storage_node` printed
`gave up waiting until the gateway is named`, and
`p1_h_nothing_moves_to_a_shard_or_a_storage_node_that_the_gateways_cannot_reach` failed because keys
had moved. The script now exits with 0.

**Attempt to break it.** The script passed on the release program, but the cluster was still healthy
in two cases: when large packets from storage were lost, so that every read failed, and when the
gateway reached only its shard's leader. Both were mended, and the report now names what the gateway
lacks. The first showed only once a request had tried that path, which is
[a bug of its own](healthy-while-large-packets-are-lost.md).

**Cost.** A report dials each gateway two or more times, and takes some tens of milliseconds longer,
or up to five seconds while links are cut. A gateway opens and closes a TCP connection to each
catalog member.

**Topic:** In the keeper and storage.
