# Moving a placement group is a repair

To move a group of chunks off a storage node, the keeper replaces that node in the cluster map, and
lets [repair](repair.md) fill the new member. Nothing records the progress of a move, so there is
nothing to recover after a crash. Adding a node, draining one, and giving a share back to one that
was taken for dead differ only in who is replaced.

**Status:** decided in the first version, and still in force.
[Placement](../docs/design/placement.md#moving-a-group) describes the result.

## The steps

1. One change of the map names the new member, lists the old one as a *leaver*, and raises the
   group's *epoch*, which is the number of its membership.
2. The keeper raises the nodes' *minimum epoch*, so that they refuse to complete a chunk for a
   gateway that has an older map.
3. Repair copies the chunks.
4. The keeper takes the leaver off the map, and frees its disk.

## The hard cases

- **Which nodes must have the new epoch.** After the change, the map does not say which members are
  old. Rather than store that, the keeper tells all that it can reach, and ends a move only if that
  is every member and all leavers but one. A write needs two copies, so one node alone cannot accept
  it. This stays right when a second move overlaps the first.
- **A returning node is not simply emptied.** The plan was to drop whatever a node holds of groups
  that it has left. But take a write that was saved on nodes A and L. L dies, the move starts, and A
  is wiped before the copy. L now has the only copy, and we would have deleted it. So such a node, a
  *stray*, is a source like any other, and is emptied only when the members have all that it has.
- **A failing disk cannot record an epoch.** At first that failed the whole repair, so the node that
  most needed replacing prevented it. Now it is copied from, and counts as the one node that was not
  reached. If it keeps failing it is drained.
- **A paused leader** that wakes with an order to drop a group is refused by the node, which has
  since recorded a later epoch.

**Topic:** Failure, repair and collection. So there is no progress to record or recover.
