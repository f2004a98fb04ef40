# The keeper chooses a shard's witnesses, and a lone gateway stops

Each shard's witnesses are twelve of the storage nodes that are meant to stay, less the dead ones while three
failure domains remain. Only an operator's `--give-up` changes the list without telling the old one.
A gateway serves only while it hears the root, or half of the storage nodes in two domains.

**Status:** in force. [The chapter](../docs/design/rollback.md) has the whole design.

## How many

At first the list had every node. By arithmetic, 80 shards and 4,000 disks then make 320,000 links, each node rewrites 80
notes at every save, and a cold leader waits for all of 334 machines but one. Twelve make 960 links. Each shard ranks the
nodes by a hash, so a node's death changes only the lists that have it. In a test with 334 solid-state disks among 4,000, none
is in more than twelve lists. The proof needs nothing of a list but its domains, and a cluster of up to twelve nodes is as before.

Leaving spinning disks out altogether looked simpler. But with three solid-state domains, the loss of two would then stop every
write until an operator gave them up. So spinning disks fill the list, and the leader prefers the others. In
`python3 -m bench.spinning` notes cost each of them 0.2 operations a second.

## Dead nodes

To drop every node after `dead_after` looked right, and is wrong for a cluster of three domains. A list
of `{a, b}` needs both for each write and for each change. If `c` returns and `b` then dies, the list can
never become `{a, c}`, while the list `{a, b, c}` would have gone on working. So a dead domain stays
listed while there would be fewer than three.

A new leading keeper has heard no silence yet. It leaves out a node that the map calls down and the shard
does not list, or each change of keeper would add the dead nodes again for `dead_after`.

## Giving up

The map's `given_up` flag cannot say when to skip the old list, since the audit also sets it, once it has
found every chunk elsewhere. That shows nothing about notes. A node that was only cut off still has its old
note, and would let an old copy of the shard open. So the operator's word is recorded apart, until no shard
lists the node. The cost is that replacing two dead nodes of three now needs `--give-up`, and `apply` says so.

## Addresses

A cold root waits for its witnesses at the addresses in its list, and gives out no map until then. If they
have all moved, no keeper can lead, and so none could correct the list. A keeper without a map therefore
sends the addresses of its own config, which the leader tries in turn with the listed ones.

## The status without a map

Before, a root that had gone back still gave out its map, so that the status worked. That let a new gateway
start with old revocations. Now a gateway that has no map listens as soon as the root has said what is wrong,
and answers only the status, with those words.

## The lone gateway

Half of the storage nodes is not enough by itself. A recovery retires all domains but one, and that one may
have most of the nodes. So they must also be in two domains.

The 10 s are counted by both clocks, since a suspended machine's monotonic clock may stand still while its wall
clock is set right on waking. A request that finds the time over waits for the next question's answer, and
is not refused at once. Otherwise each pause of the process or step of its clock would fail requests.

We also considered admitting a new connection only after a fresh answer, to cover a machine on which both
clocks stood still. An idle connection is not pinged, so it outlasts such a freeze, and the gap would
stay. Only a question beside each request closes it, which is the vouching that this design removed.

**Topic:** Failure, repair and collection. A list that follows every death can strand a shard.
