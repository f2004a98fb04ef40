# A loss ends the cluster's generation, and one command builds the next

`keelhaul recover` retires every member and storage node, salvages the shards by their guards, and
restores that into new shards under a new generation. No loss is accepted in place.

**Status:** decided when notes replaced pardons, and still in force. A model of the rules was
explored first. The rest was settled by tests on real processes. An interrupted run is [no longer resumed](no-recovery-is-resumed.md).

## The problem

A shard that had lost writes used to be *pardoned*, and went on under its old identity. Two histories
then shared their versions, epochs and bucket ids, and each scene in which they met needed a
mechanism of its own. The only other way back was a restore, which took every shard back to a backup,
needed five commands, and numbered its versions from the clock. With the clock an hour ahead at the
first of two restores, the second lowered a name's version.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where does a node name its generation and protocol? | In the TLS hello, as an ALPN name. Every dial already takes its settings from the node, so no caller changed and none can forget the check. It also offers the clients' name, so two nodes that differ finish the handshake, and can say why they part. | A field in each of five hellos. Or the one ALPN name alone: an older node would then log only a TLS alert. |
| How is a member's "whole log" read? | From a fork of its store, made of hard links, with the log applied to that. The plan and the salvage use the same code, and the member's own files stay as they were. | Reading the store. A member that restarts without a majority applies nothing, so the plan would have shown everything since the last flush as lost. Or an overlay in memory, which cannot hold a move's table files. |
| How are members and storage nodes retired? | The server is dropped with all its connections, and a second one listens that answers only `recover`. | A flag that each kind of request tests. A note on a stream that was open already must not be answered. |
| How are an earlier generation's notes dropped? | Their files are bound to the disk's id XOR the generation, so one write of the superblock voids them. | Deleting the files, which is a second step for a crash to come between. |
| What makes it safe to repeat? | Until the salvage is on disk there is no state: retired nodes still show all that they have. After that, one file names the last step done. | A record of each node's retirement. |
| Which groups does an old map lack? | Those that records name, and those that storage nodes hold. | Records alone: a large object's chunks are listed in a manifest, which the catalog does not read. |
| What becomes of `catalog restore`? | It runs `recover --backup` if the shards are empty. | A restore in the same generation, which old gateways would take for their own catalog. |

With `--backup`, what survives is salvaged too. Members' old folders can no longer be put back, so
that file is the way to undo a restore.

The wait of 20 s for gateways that are cut off is kept even when every known node has been retired.
It is what covers a shard that no ledger, map or note names.

## Numbers

One run, on six cores of a shared machine, with a development build: 300,000 objects in four shards
of three members, the root being changed to five.

| Step | Time |
|---|---|
| Plan | 0.3 s |
| Retire, and salvage 57 MB | 0.6 s |
| Stop, create the shards, start | 1.8 s |
| Load, after the rest of the 20 s | about 1.3 s |

The old backup and restore took 3.5 s for 110,882 records on two cores, so the two do not compare
directly. A salvage interleaves its ranges, so its load keeps every shard busy. A backup's file is in
the order of keys, and still loads one shard at a time.

## What went wrong

- **The first plan reassured when it could not know.** With most of a shard and two storage domains
  abandoned, it found no note that its best copy lacked, and said that nothing was known to be lost.
  The audit's island had confirmed about 30 puts meanwhile. A copy is now judged as a cold leader
  judges itself, and "may lack" writes unless all domains but one have brought a note.
- **It asked each node once.** On busy cores, 2 plans of 12 advised abandoning healthy nodes. Each now
  gets at least two attempts of 5 s.
- **A kill between starting a node and recording its pid** left a process that no command could stop,
  and the repeat failed on its port. `cluster up` had the same gap. A node now starts only once its pid
  is on disk.
- **A keeper founded an empty catalog** before the load, in the simulator, when every storage node was
  new. Only generation 0 founds one now.
- **Starting a member to salvage it could destroy its writes.** It joined a shard that had gone back,
  whose leader overwrote it. Such a member now starts with `only_recovery`, and joins nothing.
- **Guards alone lost a moved range** whose source had been swept, and whose destination survived only
  from before it got its guard. Rows that had arrived now count, below any guard of the same epoch.

## What is left

A salvage does not replay the tails in notes. A lone survivor that lacks only the last writes is
better served by the override, which does. The plan reports that case.

**Topic:** The catalog. Accepting a loss in place gave two histories one identity.
