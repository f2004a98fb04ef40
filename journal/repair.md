# Repair, moves, and what "healthy" means

The keeper has no queue of repairs. Once a second it compares a digest of each placement group across that group's storage nodes, and
has each node fetch what it lacks. Moving a group to another node is the same routine, and the health report is made afresh for each
request. [Failure and repair](../docs/design/failure.md) describes the result.

Later changes: [a continuous audit](audit-of-the-disks.md) replaced the rule about disks under "`healthy`".

## The problem

The keeper has to get every chunk back to three copies, move groups off a dead node, and say truthfully when that is done. It has to
do so while clients write, with no disk of its own, and knowing that it may be paused at any line and wake after it was replaced.

Figures are from release builds of a default local cluster (4 storage nodes, 32 groups), on 32 cores that other builds and tests kept
at a load of 55 to 115. They are single runs. Counts and CPU times are sound; wall times are rough.

## No queue: compare

A queue of repairs, fed by gateways that left a replica behind, is wrong after an old disk, a wiped disk or a lost message, so
comparing is needed anyway. We kept only the comparing. Once a second the leader asks each node for a digest of each group, and that
is the heartbeat too. A killed node was marked down in 2.6 to 2.9 s and a paused one in 3.6 s (three trials each). A standby took over
2.6 to 3.2 s after SIGKILL, and 0.2 s after SIGTERM. Idle, the leader uses 0.25% of a core.

## Digests never agree while anyone writes

A *seal* is the request that makes a chunk durable on one node. A chunk's three seals do not land at one instant, and neither do three
status requests. With small puts at 5,600 to 8,500 a second:

| Digests cover | Groups of 32 that looked different, in 15 samples | Copies really missing | Keeper CPU |
|---|---|---|---|
| every chunk (`UNSETTLED_MS = 0`, at 4f1c6e2) | 0 to 31, median 13 | 0 | 3.1% of a core |
| all but uploads begun within 2 s of now | always 0 | 0 | 0.5% |

Chunk ids begin with a time, so a node leaves recent ones out with a short range scan. The first idea was a cut-off, "only chunks older
than 2 s". But a gateway whose clock is an hour fast would then hide its chunks from repair for an hour. So it is a window, which every
chunk leaves within 4 s whatever its date.

When a group does differ, the keeper asks for digests up to 5 s ago, then 30 s, 5 minutes, an hour and a day, and lists only what comes
after the first agreement. A chunk that is short gets a second look 250 ms later, since a seal on its way looks the same. We did not
build Merkle trees: they cost every write something, to speed up the rare old difference, which here costs one walk of an index.

## Small chunks were limited by the wrong thing

A node fetched 8 chunks at a time, to bound the bytes queued ahead of clients. For 1 KiB chunks that meant 8 to a sync. It now counts
blocks, under the same 2 MiB bound (ef9bea6). From a wiped node's start until `healthy`:

| | Chunks | Time | |
|---|---|---|---|
| 8 chunks at a time | 143,008 of 1 KiB | 45.9 s | 3,100 a second |
| 128 blocks at a time | 191,163 of 1 KiB | 10.7 s | 17,900 a second |
| large chunks | 732 MB | 8.4 s | the limit of 100 MB/s |

## A move is a repair

A move begins with one swap of the map: a new member, the old one listed as a *leaver*, and a new *epoch*, which is the number of the
group's membership. From there it is the repair routine with a step at each end. First the keeper raises the nodes' *minimum epoch*, so that they
refuse seals of an older epoch. Afterwards it takes the leaver off the map and frees its disk. Nothing records progress, so there is
nothing to recover. Adding a node, draining one, and giving a share back to one that was taken for dead differ only in who is swapped.

- **Which two to tell.** After the swap, the map does not say which members are old. Rather than store that, the keeper tells all it
  can reach, and ends a move only if that is every member and all leavers but one. This stays right when a second move overlaps the
  first.
- **A returning node is not simply emptied.** The plan was to drop whatever a node holds of groups that it has left. But take a write
  saved on A and L. L dies, the move starts, and A is wiped before the copy. L now has the only copy, and we would have deleted it. So
  such a node, a *stray*, is a source like any other, and is emptied only when the members have all that it has.
- **A failing disk cannot record an epoch.** At first that failed the whole repair, so the sickest node blocked the cure. Now it is
  copied from, and counts as the one node unheard. If it keeps failing it is drained.
- **A paused leader** that wakes with an order to drop a group is refused by the node, which has since recorded a later epoch.

## `healthy`

Scripts wipe the next node as soon as they see it, so a cached answer is a way to lose data. The report is made afresh for each request,
by leader or standby alike. Under the load above it was true 30 times out of 30, in 0.05 to 0.31 s.

Two first definitions were wrong.

- *"No group is moving."* A cluster that is rebalancing has every copy it needs, and would have flickered between batches of moves. A
  leaver's copy now counts. When a dead node came back to 1 GB of data, the first sample was unhealthy and the other 24, through 8 s of
  moves, were healthy.
- *"All the members agree."* Three wiped nodes agree perfectly. Only the catalog knows what should exist, and reading all of it takes
  seconds even for a small cluster. But a saved chunk is on two disks at least. So the map records each node's disk as of the last time
  that all was accounted for, and if two differ the cluster is unhealthy until an audit has counted what is lost (0bd3672).

A test of ours was wrong too. It expected 100 short chunks from 100 uploads made with a node down, and got 101. We had assumed one chunk
to an upload, but one that leaves a replica behind goes on in a new chunk. It now requires that every chunk is counted, however many.

## A busy node seemed dead

With 6,144 busy streams, and no fault, the keeper called storage nodes down seven times in two and a half minutes. The fault suite's
`dead_after` is 3 s, so their groups moved, and a new node was still not added after three minutes: the count of moving groups went back
to over 30 three times.

Our first guess was a lock held across a sync. None is. A status needs no disk, but it took one of the 16 threads for upkeep, and the collector sends up to 32
removals at once, each of which waits for the last to sync. Every move added to that queue.

A status now has threads of its own. That alone would have lost something which had worked by accident: a disk that stops for good used to fill those threads, and so
get its node replaced. So a node now calls itself failing when all 16 are taken and none has started anything for 20 s. With the same seed no node was
wrongly called down in the three minutes that we watched, and the new one was added in 251 s.

## Not done

The rate [gives way to clients](sharing-a-disk.md#repair), but does not rise above its setting when a node is idle. Placement counts
groups, not bytes or capacity. Two old disk images put back at once kept their disk ids, so they started no audit, which
[has since been mended](audit-of-the-disks.md). A group too large to list in 15 s makes the report unhealthy while it moves.
