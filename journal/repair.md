# The keeper finds what to repair by comparing nodes, and keeps no queue

A *placement group* is the set of storage nodes that keep the same chunks, and a *digest* is a hash
of what one node holds of a group. Once a second the keeper compares each group's digests, and has
each node fetch what it lacks. It relies on no report of a loss, so it finds any missing copy
whatever the cause.

**Status:** decided in the first version, and still in force. [Failure and
repair](../docs/design/failure.md) describes the result. [Moving a group](moving-a-group.md) uses
the same routine, and [the health report](health-report.md) says when it is done.

## The problem

The keeper has to get every chunk back to three copies, move groups off a dead node, and say
truthfully when that is done. It has to do so while clients write, with no disk of its own, and
knowing that it may be paused at any line and wake after it was replaced.

Figures are from release builds of a default local cluster (4 storage nodes, 32 groups), on 32 cores
that other builds and tests kept at a load of 55 to 115. They are single runs. Counts and CPU times
are sound; wall times are rough.

## Why there is no queue

A queue of repairs, fed by gateways that had given up on a copy, is wrong after an old disk, a wiped
disk or a lost message, so comparing is needed anyway. We kept only the comparing. Once a second the
leader asks each node for a digest of each group, and that is the heartbeat too. A killed node was
marked down in 2.6 to 2.9 s and a paused one in 3.6 s (three trials each). A standby took over 2.6
to 3.2 s after SIGKILL, and 0.2 s after SIGTERM. Idle, the leader uses 0.25% of a core.

## Digests never agree while anyone writes

A *seal* is the request that makes a chunk durable on one node. A chunk's three seals do not land at
one instant, and neither do three status requests. With small puts at 5,600 to 8,500 a second:

| Digests cover | Groups of 32 that looked different, in 15 samples | Copies really missing | Keeper CPU |
|---|---|---|---|
| every chunk (`UNSETTLED_MS = 0`, at `4f1c6e2`) | 0 to 31, median 13 | 0 | 3.1% of a core |
| all but uploads begun within 2 s of now | always 0 | 0 | 0.5% |

Chunk ids begin with a time, so a node leaves recent ones out with a short range scan. The first
idea was a cut-off, "only chunks older than 2 s". But a gateway whose clock is an hour fast would
then hide its chunks from repair for an hour. So only chunks dated within 2 s of the present, on
either side, are left out. No chunk is hidden for more than 4 s, whatever its date.

When a group does differ, the keeper asks for digests of the chunks that are older than 5 s, then
30 s, 5 minutes, an hour and a day. It lists only the chunks that are newer than the first age at
which the nodes agree. A chunk that lacks a copy gets a second look 250 ms later, since a seal on
its way looks the same. We did not build Merkle trees: they cost every write something, to speed up
the rare old difference, which here costs one walk of an index.

## A wrong limit on repairing small chunks

A node fetched 8 chunks at a time, to bound the bytes queued ahead of clients. For 1 KiB chunks that
meant only 8 for each sync. It now counts blocks, under the same 2 MiB bound (`ef9bea6`). These are
the times from a wiped node's start until the cluster was healthy:

| A node fetches | Chunks | Time | Rate |
|---|---|---|---|
| 8 chunks at a time | 143,008 of 1 KiB | 45.9 s | 3,100 a second |
| 128 blocks at a time | 191,163 of 1 KiB | 10.7 s | 17,900 a second |
| large chunks | 732 MB | 8.4 s | the limit of 100 MB/s |

## Not done

The rate [gives way to clients](pacing-repair.md), but does not rise above its setting when a node
is idle. Placement counts groups, not bytes or capacity.

**Topic:** Failure, repair and collection. A queue is wrong after a wiped disk or a lost message.
