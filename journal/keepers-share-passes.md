# The leading keeper leases key ranges to the others

A fast audit or a pass of collection that lasts over a second is shared among all keepers. A lease is an open request from the leader, for a few seconds' work on
up to 16 ranges. An audit that follows a fault also leaves out the groups which that fault cannot have touched.

**Status:** in use. It adds to [restarts without a pass](restarts-without-a-pass.md).

## The problem

One keeper did everything, on one task. Two nodes of one group that restarted together began an audit of every chunk: 14 hours of ill health at ten billion objects.

## Who works on which range

These were reasoned, and only the last was built.

| Option | For | Against |
|---|---|---|
| A row in the root for each range's lease | No leader is needed | Hundreds of leases, each renewed through the root's log. The audit's findings and its place would have to be joined from rows. |
| Each keeper takes the ranges that hash to it, among those that it can reach | No messages | A keeper that is alive but cut off from the disks starves its ranges, and the slowest range sets the pace. |
| **The leader hands out stints** | Nothing is stored. The pass keeps one list of what is left, so its place, its findings and its rests are as they were. | It all begins again from the saved place if the leader dies. One range keeps only one keeper busy. |

A stint has several ranges, not one, so that a keeper's batches stay as large as they were. With 10,000 disks a batch is under two chunks for each anyway.

A helper that has lost its lease finishes a stint of collection all the same, since notes go before their chunks, and to stop would leave orphans.
It first shows that it reaches every storage node that is up: a deletion that fails is silent.

Expiry and the purge stay with the leader. Expiry keeps a schedule for each range in memory, and both together take under a core at ten farms' traffic.

## Which groups to look at

| Option | Why not |
|---|---|
| A node shows that it stopped cleanly, and is the same disk | A process that takes writes and dies before a keeper has recorded it leaves no trace, if its disk is then put back. |
| Read only the records since the group was last seen whole | Only buckets with expiry rules have an index by time. |
| Filter in the keeper | Every record still crosses the network. |
| **A sieve that the shards apply** | Chosen. It is a bit for each group. Each shard still reads its own records, and all manifests are still read, since they may list any group. |

A group is left out only if it is intact, its members agree, nobody else has a part in it, and none of them drains. Intact alone was the first idea. But a pass also
lets drained nodes go, and a group can be intact on the word of such a node. After a power cut of all, no group is left out.

## Figures

One machine, an optimised build with assertions, 8 shards of three, 12 storage nodes, and 300,000 small objects in memory. `share_after` was 100 ms. Each cell has three runs, taken in turn.

| | Cores for all nodes | One keeper | Four keepers | CPU seconds: keepers, catalog, storage |
|---|---|---|---|---|
| Audit after a restart of all | 6 | 1.95, 2.14, 2.15 s | 1.05, 1.27, 1.03 s | 1.6, 1.7, 1.9 |
| The same from a cold start, with no limit on its rate | 12 | 1.85, 1.82, 2.00 s | 1.10, 1.16, 1.50 s | 2.3, 2.9, 3.0 |
| Collection | 12 | 2.94, 2.73, 2.79 s | 2.41, 2.29, 2.27 s | 2.9, 14.0, 6.2 |
| Audit after a restart of two | 6 | 0.62, 0.54, 0.82 s | | 0.5, 1.1, 0.8 |

**The aim was three times as fast, and these show 1.6 to 1.9 times for the audit and 1.2 for collection.** Four keepers use no more CPU than one. But they shared a few cores with 36 other nodes, which
use two to seven times what keepers do, and collection already kept eight cores busy with one keeper. The passes were also so short that their beginnings and ends count. Whether it scales on separate machines has not been measured.

After a restart of two, the audit looked for 12,000 to 74,000 of the 300,000 chunks. Two nodes of twelve share far more of the groups than two of thousands do.

## Fewer changes of the map

Each group that had been rebuilt off a dead disk was one change, and its audit another. A move that has ended now waits for others, for 8 ms for each storage node and 15 s at most.
With 48 nodes, three deaths made 26, 27 and 28 changes before, and 5, 7 and 9 after. The rebuilds took 5 to 7 s either way. A longer wait would be unwise: until a group's dead
leaver is off the map, a second death holds its move up.

The audit's place, of up to 180 KB, is still part of the map, and so goes to every node with every change. To keep it in a row was written, and passed the two tests of
resuming once. It is not in use, for lack of further testing.

**Topic:** Failure, repair and collection. One keeper did everything, and two restarts cost a whole audit.
