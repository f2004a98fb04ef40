# No recovery is resumed

Every run of `recover` surveys the nodes, shows its plan and begins a generation of its own. What an interrupted run had salvaged is one more copy of the catalog, which is taken whole or not at all.

**Status:** in use. It replaces the resumption in [recovery](recovery.md).

## The problem

A run that found `recovery.json` went on with it. That [lost data in three ways](bugs/recover-goes-on-with-an-earlier-run.md), after [an earlier fix](bugs/restore-is-taken-for-an-interrupted-one.md) had added one check.
The record cannot simply be ignored: once the nodes have entered the new generation, the salvage is all that is left.

## The options

| | |
|---|---|
| Resume, with more checks that the load has not ended | Each check covers one way in. The generation is still loaded twice, and the plan is still skipped. |
| Take any salvage in the folder as a copy | With `--yes`, a month-old file would stand in for a lost catalog. Such a file is a backup, and must be named. |
| Mix the salvage with the nodes' copies, shard by shard | The file has converted rows and no guards, so it cannot say which shard owns a name. It matters only if abandoned members return between two runs. The command then stops, and the operator chooses. |
| **Take the recorded salvage whole, unless a later generation has served** | Chosen. The record says only what the file has. Whether anything has served is asked of the nodes, and "cannot tell" begins the cluster closed. |

## What was not as expected

- The record cannot say that its load never began. A copy of the folder keeps saying so, which is just what Kubernetes leads to.
- A filled shard is no sign that its generation has served. The guards are written just before the map.
- A large salvage may be with members that leave the topology between two runs. On one machine those are started for the load.
- One wish must carry over after all: that the token key is replaced. The earlier run may have done half of that.

## The cost

An interruption costs another restart of every node, and the 20 s again. On several machines the topology is therefore best edited before the command, and no longer while it waits.

**Topic:** The catalog. Going on with an earlier run had skipped the plan, and loaded old salvages.
