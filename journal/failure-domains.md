# When failure domains change, copies move until they are apart

A *failure domain* is a set of nodes that can fail together, such as a rack. The keeper now checks
every placement group against the current domains each time that it plans, and moves members that
share one; the health report counts a chunk's copies by domain, not by node. Catalog members cannot
move by themselves, so a list of nodes, or *roster*, in which one domain could take a shard's
majority is refused.

**Status:** decided in the second version, and still in force.

## The problem

Nine storage nodes were relabelled as three racks. `cluster apply` succeeded, the status was
healthy, and losing one rack then lost 29 of 2,000 objects. Domains were looked at only when a group
was given a new member. The report counted nodes, and trusted placement to have kept them apart. No
test changed a domain.

## Storage nodes

| Option | Why or why not |
|---|---|
| Refuse to change a node's domain | The operator would have to drain every node and add it again, and meanwhile the cluster would go by labels that are known to be false. |
| Drain each node whose domain has changed | It moves all the data, though most copies are already apart. In the case above there would be no node left to move it to. |
| **Replace one member of each group that has two in a domain** | It is the ordinary move, and comes before moves that even out loads. It looks at the state and not at the change, so it also mends a map that is wrong for any other reason. |

Of two members in a domain, the one with more groups leaves. A test merges 300 nodes into 3 domains
and into 20, and each node ends within one group of its share.

It is not enough to check the members. As soon as a move begins they are apart, but the new one is
empty, and the third copy is still on the node that leaves, in the shared domain. So the report
counts the domains that really have each chunk.

## Catalog members

The topology file already refused three members that were not in three domains. But a roster did not
say where members are, so one that was written by hand escaped the check. It now does, and one rule
serves both: no domain may hold so many members that the rest are not a majority, if the cluster has
enough domains to avoid that. Five members in three racks pass as two, two and one.

We could have accepted such a roster and called the cluster unhealthy. Then `apply` would wait for
something that no keeper can do. A refusal says what to do at once. A roster in a keeper's config
has nobody to be refused to, so it is not used, and the cluster is unhealthy until it is mended.

## Other changes that were accepted and not carried out

- A keeper's own roster was used without the checks that `admin apply` makes.
- A roster that differed from the one in force, with the same revision, was accepted. The leader
  then put back the one in its config.
- A keeper that was drained went on leading.
- `admin restart` stopped a rack at a time by the topology file, even if the cluster had not been
  told of those racks, and had two copies in one.

## Coded groups

Erasure coding at first refused any roster with fewer domains than a group has pieces. That refused
the very change that began this entry, nine nodes relabelled as three racks, and a refusal does not
move the nodes out of their racks: it only keeps the cluster from knowing. With `k` pieces of data
and `m` of parity, such a group now keeps up to `m` pieces in a domain, and takes no new chunks,
because a write that succeeds with `k + 1` pieces would not survive the loss of a rack that has two.

**Topic:** Failure, repair and collection. Losing one rack had lost objects.
