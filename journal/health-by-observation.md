# The health report reads every key range, and compares storage nodes' epochs with the map

A node that says that it is well may be running on the wrong data. So the report reads each key
range from its shard, as a request would, and `admin apply` waits for that too. It also looks for
storage nodes that refuse a group's epoch, and the keeper gives such a group a later one.

**Status:** decided in the second version, and still in force. It adds to
[the health report](health-report.md).

## The problem

An auditor who played a mistaken operator had a cluster call itself healthy three times:

| The mistake | What clients saw |
|---|---|
| All members of a shard were given `--create` again | 26 of 48 objects were unreadable |
| A shard was given three new members at once | 27 of 50 were unreadable, and `apply` had said that the old machines could go |
| After a restore, the old folders were put back, as the runbook allows | Puts failed, since storage nodes refused the old map's epochs |

We had assumed that a shard whose members are up, and which has a leader, serves. Our fault tests
broke nodes, and never gave a sound node the wrong folder.

## The options

We chose by argument, and built only those in bold.

| For shards | Verdict |
|---|---|
| Give each shard a random id at its creation, and keep that in the map | It catches a shard that is made anew, and not one whose keys are from before a move. |
| Compare each range's guard, the record of its owner, with the map | It differs for a moment in every move, so it needs a second copy of the rules for moves. |
| **Read each range as a request does** | That code already follows moves, and fails for every cause that a client would meet. It costs one read for each range. |

| For epochs | Verdict |
|---|---|
| Only report it, and have the operator back up the old folders and restore that | Correct, but it gives every object a new version, to undo a step that changed nothing. |
| Let nodes forget their minimum epochs | Those are what stop a paused gateway or keeper. |
| **Raise the group's epoch above what any node refuses** | An epoch may always rise. The change is a compare-and-swap, so it is made only if the map really is behind. |

The new epoch is one above the nodes' minimum, and not equal to it, so that a late order to drop the
group, from the history that was given up, is refused.

**Topic:** Failure, repair and collection. A shard that had been made anew passed for healthy.
