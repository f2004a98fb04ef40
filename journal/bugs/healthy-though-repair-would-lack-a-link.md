# The status was healthy though repair would have lacked a link

**Found by** an independent test of the check of links, and a review of what health rests on.

**How it showed.** The path between storage nodes dropped packets of over 4,000 bytes. The cluster was healthy, and an emptied disk was
never refilled. It was also healthy while the standby keeper could not reach a storage node.

**Cause.** Storage nodes only dialled each other, which takes small packets. A standby tried the nodes only while one was down.

**Fix.** Storage nodes exchange echoes, as gateways do with them. Every keeper asks each storage node for its status every 10 s,
and names one that is up and has missed four tries in a row.

**Cost.** 63 KiB for each link that a report has tried, and a link from each standby to each storage node.

**Tests.** `p1_h_storage_nodes_whose_path_loses_large_packets_are_named` and `p1_h_a_standby_keeper_that_cannot_reach_a_storage_node_is_named`.

**Topic:** In the keeper and storage.
