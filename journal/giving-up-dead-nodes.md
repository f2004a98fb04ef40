# A storage node that is removed while it is dead counts as an empty disk

A group's move ends only when enough of its old members have been heard. A node that has not
answered since an operator drained or removed it, and that is down, is now *given up*, and a move may
also end when every old member that is silent has been given up. Towards any other node, such as one
that fails in the middle of its drain, a move is as patient as it was before.

**Status:** decided in the second version. It adds to [moving a group](moving-a-group.md). Silence
alone [no longer gives a node up](bugs/live-nodes-are-given-up.md): that also takes an audit, or a flag.

## The problem

A write is saved on two nodes, so a move may not end while two of its leavers are silent. An auditor
killed two nodes of six for good, and removed them. Every object could be read, but each group that
had had both stayed in its move. So `apply` never returned, and the cluster was never healthy again,
which blocks every rolling restart. The only way out was to start empty nodes under the dead ones'
names. Our own tests had never removed more than one dead node.

## The options

We chose by argument, and built only the last.

| Option | Verdict |
|---|---|
| Give up any leaver after `dead_after` | A timeout would decide safety. |
| Give up any node that is both removed and dead | Three old machines that lose power for a minute, hours into their drain, would take coded objects with them. |
| A new command | The operator has already said that the node is to go, and the runbook already says that this gives up its objects. |
| **Give up a node that has not answered since its drain began** | The operator chose it when it was dead. The cost is one flag in the map. |

Such nodes are also left out of the count by which the keeper stops moving groups when half of the
cluster seems to be gone. And a group whose members are all given up gets new ones, where it used to
wait for something to copy from.

## The first rule lost data

We first counted a node that is given up as one that had been heard. A reader saw that this left the
move its whole allowance of silent leavers: one, or as many as a coded group has pieces of parity.
That allowance rests on a heard node having the other copy, and a dead node has taken its copy with
it. So if dead A and live B were removed together, and B rebooted, the move ended, B left the map,
and a chunk that was saved on only those two was lost. A 4+2 group lost every chunk in the same way,
if two nodes beside A were out for longer than `dead_after`.

| Silent leavers | Copies | 4+2 |
|---|---|---|
| Any number, all given up | ends | ends |
| One given up, and one other | waits | ends, since four positions are heard |
| One given up and two others, or two and one | waits | waits |

## The end of a move did not show that a node was empty

A node used to leave the map as soon as no group listed it. A second reader saw that this lost data,
because a move may end without hearing every leaver. Let a 4+2 chunk be saved with one piece missing.
Live B is being removed and falls silent, while C's disk is destroyed. The move ends, and B left the
map with the fourth piece, although nobody had given it up. `cluster remove` then deleted its folder.

A draining node that no group lists is now marked as *drained* in the map on either of two grounds:

- It answers, and holds no chunk. Repair empties it only after the members have all that it held.
- An audit that began after its groups had moved has found nothing unreachable. The audit does not
  count what such a node holds, so one that answers for a moment cannot supply its own clearance.

A drain ends, and a removed node leaves the map, only when it is drained or given up. With only the
first ground, a node that died in its drain would always need an operator. With only the second, every
drain would wait for a whole audit. The mark is kept in the map because an operator may stop a drained
node before removing it, and it can then no longer say that it is empty.

## Limits

A coded chunk may be saved with one piece missing. If repair has not yet made that piece, and two
other nodes of a 4+2 group are silent leavers, the move ends with three pieces heard. The chunk is
unreachable until one of the two returns. Neither leaves the map meanwhile, unless it is given up.

The audit cannot tell which silent node has what it misses. So while any chunk is lost or
unreachable, every node that died in its drain stays, until it returns or is given up.

**Topic:** Failure, repair and collection. Two dead nodes could never be removed.
