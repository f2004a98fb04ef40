# A cluster has one level, which rises in two steps

A program serves at its own level and the one before, and writes only what the cluster's level allows. `admin upgrade finish` first
raises a floor that shuts older programs out, and the keeper raises the level once every node has that floor.
[Upgrades](../docs/design/upgrades.md) describes the result.

**Status:** in force. It replaces the one number of the protocol between nodes, each change of which took a stop of every node.
**Topic:** Running a cluster.

## The problem

Every upgrade so far stopped all nodes, folders were converted as they were opened, so that there was no way back, and every build called itself 0.1.0.

## The options

| Question | Options | Choice |
|---|---|---|
| How the level rises | One change of the map, after a look at every node. Or two, with a fence between. | Two. A node can go back between the look and the change. The simulator's operator does that. The mutant `level-rises-with-the-floor` is the one-step design, and has not been run yet. |
| How to part from an old node | Close each connection of the old level when the level rises. Or refuse only new connections, and wait until every node is known to be new. | The second. Two new programs agree on the new level in their hello from the start, so finishing drops no connection. |
| Where a process keeps the level | In `Node`, and passed to all that encodes. Or one value for the process. | One value. Records are encoded in over twenty places, most of which have no node, and the dialer of a catalog client has none either. The price is a hook, in debug builds, that gives each simulated process its own. |
| How a member learns, since it reads no map | A job of the keeper's. Or from each request. | Each request, for about six bytes. A command of the new level then never reaches a leader that has not heard of it. |
| How to test with no next release | A second build with a feature. Or a variable that only debug builds read. | The variable, as for planted defects. A second build costs CI more than the test does. |
| What the rehearsed level changes | One new field in one record. Or the format of every record, command and reply. | All of them, with a checksum at the end. A field would be ignored by the old program, and would prove nothing. |
| Skipping a level | Always open an older folder, as before. Or refuse. | Refuse, unless `node.skip_levels` is set. Programs of levels 8 and 9 share level 8, so the hello alone would let a 9 write at 8 beside a 7. |
| The commit in `--version` | A build script in a low crate. Or in the binary's. | The binary's, which hands it down at the start. A debug build says `debug`, since every system test belongs to that package, and would be compiled again at each commit. |

## What the tests found

- **The recount compared index entries byte for byte,** format and all, so after an upgrade it called every older entry missing. The simulator's first history with an upgrade showed it.
  Compare-and-swap had been mended for that long ago, and the recount had not.
- **An old gateway did not say that it was too old.** It shares level 7 with the others, so its hello succeeds, and it took their refusal for an ordinary one. Only nodes with a folder said it.

## Waits

[Failover](../docs/benchmarks/failover.md#a-rolling-upgrade) has nine trials, of which one waited over 250 ms: 256, beside 91 before it began. That wait was not traced.
Three earlier trials of a debug build shared their cores with compilers. Their longest waits were 202, 2,982 and 2,056 ms, beside 72, 125 and 1,753 before the upgrade began. No call failed in those either.

## Kubernetes

One StatefulSet for each role, with rolling updates, is the usual shape. But its pods share a template, so each would mount every node's key, and
none could be tied to its own failure domain. So each node is a StatefulSet of one. Those would all restart at once on a change of image, so they are `OnDelete`,
and the guide has the loop that restarts them.

Anti-affinity in place of named domains was dropped. A job that has ended repels nothing, so two members' local disks could be made on one machine, and one member would then never be scheduled.

The image is packed by a script with no container engine, from the program and what `ldd` names. skopeo reads it both as an OCI archive and as Docker's.
