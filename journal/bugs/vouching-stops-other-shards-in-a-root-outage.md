# Vouching stopped other shards when the root lost two machines

It came with [the fix for a forgotten shard](old-root-misses-a-gateway-cut-off-with-a-storage-node.md), and broke promise 87, that an outage of one shard does not affect the names of the others.

**How it showed.** Of five machines, the root was on 0 to 2, and an added shard on 3, 4 and 0. Machines 1 and 2 were killed. The added shard had served 14 of 14 puts and gets before that fix,
and now served none. So it was for every shard after a restore, and when two storage nodes restarted while the root was down.

**Cause.** While the root was silent, only the storage nodes of all failure domains but one could vouch for a gateway's era. But a root of three that loses its majority to dead machines has two domains down.

**Fix.** An override also waits for most of the storage nodes that the old copy's map means to stay, so any half of those includes one that knows the new era. A later map could not tell which nodes they were:
some may have been added since, or have been draining in the copy. So the map now records each such set that it has had, in `staying_sets`, and half of every one of them may vouch too.
A node that has been removed counts as one that does not answer. The rule of the domains remains beside this, so whatever was served before still is.

Only a cluster's first map begins the record. A node of an earlier version drops all of it if it changes the map, and so does the 33rd set. So no record lacks a set, and a map without one has only the rule of the domains.

**Tests.** Without the fix, `p4_a_a_shard_that_was_added_serves_without_the_root_and_two_of_five_failure_domains` printed "no name is served". A unit test tries every history of three maps of five nodes
in which any may drain, and finds no nodes that announce an era beside others that vouch for the old one. The scenes that showed the bug now serve 14 of 14 in each of the three cases.

**Cost.** The map has a new field, with the ids of each set's nodes. Old data folders open, but their clusters never get the record.

The loss that the earlier fix left has grown. It needed the nodes of all domains but one to be cut off with a gateway. Now half of the nodes are enough, if the override is then ended under a set of storage nodes that the
gateway's map never had. With five nodes, let three be cut off with it. The override waits for them, as before. But if the operator drains, removes or replaces two of them, or adds two more, it ends, and the gateway goes on using the forgotten shard.
A breaker removed two, and the gateway confirmed 13 puts there, all of which it had refused before this fix.
The same goes for a copy whose nodes were changed in writes that an earlier override or restore had dropped. That, and the other changes, were reasoned and not run.
It cannot be helped while those three are to serve with the other two machines dead, since they see the same in both cases.

**Attempt to break it.** Besides that removal, five storage nodes were grown to eight after the copy, and the gateway was cut off with five of them. The override ended
by the other three, and the gateway refused every put and read. With the root down, the added shard served beside two paused storage nodes of five.

## What is left

While the root is down, a range outside it that has been moved, split or restored still fails, for reads too, if storage nodes in two domains are down or have restarted since, and either of these holds:

- Those nodes, with any that have been removed, are more than half of a set that the cluster has had. Examples are three of five, two of three, or two of the first three in a cluster that has grown.
- The map has no record of the sets.

The nodes that are away could then be ending an override. Nothing is lost, and the range serves again once the root is back.

Its test is expected to fail, and printed "15 names of a shard that has its majority are out of reach". The program from before the vouching passes it.

**Topic:** In the catalog.
