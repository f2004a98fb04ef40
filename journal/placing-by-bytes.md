# Groups follow capacities, and writes follow free room

A node is in groups in proportion to its capacity, and a gateway draws a group with a chance that is the
product of its members' free room. Disks of sizes 1:2:3 then become full together, with almost no moves.

**Status:** in force. [Placement](../docs/design/placement.md) describes it.

## The problem

Every node was in 24 groups of each scheme. With disks of 1:2:3 the cluster was unhealthy from 48% full, and
past 73% most uploads became three copies, because a coded group needs room on nine disks.

## Options

| Option | |
|---|---|
| Groups by capacity alone | A small disk is in about 12, so rounding alone can be 8% of it. |
| Even out by moving groups | Each correction copies a whole column. It is kept, for changes of the cluster. |
| Close full groups, and open new ones on the disks with room | A group can never be removed, so a cluster that stays nearly full would add them for ever. Not built. |
| A weight for each group in the map | 88,000 numbers that keep changing, at 4,000 disks. Not built. |
| **A fullness for each node, and their product for a group** | Chosen. A node's rate is then about its groups times its share of room, which is its free bytes. |

A product of nine would send nearly all writes to a group of new disks, so the emptiest quarter of the groups count
alike. The map changes only when some disk's room has changed by an eighth.

For moves, counting groups is right in an empty cluster and counting bytes in a full one. A column counts for its
bytes plus an equal share of the free room, which is both, with no threshold between them.

## Results

The planner and the gateways' lottery, on disks that are only numbers (`crates/keeper/src/placement/model`), sixty in twelve machines:

| | Emptiest and fullest disk | Copied, of the capacity |
|---|---|---|
| Filled to 95.5% | 95.2 to 95.8% | 0 |
| Turned over three times at 85.5% | 85.0 to 86.5% | 0 |
| A machine lost at 85%, then filled to 95% | 94.6 to 96.2% | 7.8%, which is what it held |
| Four machines added at 85% | 63.7 to 64.8% | 16.0%, which is their share |

Real processes, with disks of 128 to 384 MiB, are in [Planning](../docs/benchmarks/disks.md#measured). Their disks
differ more, by 81 to 90% at 85%. One upload is a much larger part of such a disk.

## Moves for chance

A hundred small disks at half full [keep moving groups](bugs/keeper-moves-groups-for-chance-differences.md). Two cures cost more than that does.

| In the model | Copied in three turnovers at half full | Fullness after four machines are added | |
|---|---|---|---|
| **No cure** | 0.67% | 63.7 to 64.8% | The test of a small disk passed 45 times of 45 on a busy machine. |
| Free room counts four times | 0 | 63.5 to 65.4% | A burst left a small disk with up to 43 MiB of 48, where its share was 13. |
| [No move for under 2 points](patches/placement-tolerance.patch) at half full | 0.09% | 61.7 to 66.3% | |
| For under 3.5 points | 0 | 57.6 to 66.4% | Filled again, the disks were from 89.5 to 97.1%. |

We first blamed the test of the small disk, and compared it with the mean of the others. A second reader refused that as weaker, and it still failed 44 times in 90.

## Classes

Putting all groups of copies on solid-state disks would have been simplest. But slow uploads are copies too, and
below seven domains everything is. So small objects have a pool of their own, and the groups that exist stay for bulk.
Bulk moves to the spinning disks only once those can hold its widest group, or the first three of them that
joined a solid-state cluster would have been sent all its copies.

## The cost of planning

A plan used to run every second under writes, and took 223 ms at 4,008 nodes with 43,000 groups. Now each round only
compares every node's condition with the last plan's, and bytes alone cause a plan every 32 s at that size.
The table of groups shared by each pair of nodes has gone: it is counted for one node when needed. The first
version took 480 ms with 88,000 groups in a debug build, most of it in 600,000 binary searches of digests that missed the cache. It now goes
through the digests in order, and takes 240 ms. A plan is still of the whole map, and one follows each change of it.

**Topic:** Failure, repair and collection. Mixed disks had been unhealthy from half full.
