# The health report is made afresh for each request

Scripts wipe the next node as soon as a cluster calls itself healthy, so an old answer is a way to
lose data. The keeper therefore never caches its report: leader and standby alike ask the nodes when
they are asked. *Healthy* means that every chunk has all its copies, and not that nothing is moving.

**Status:** decided in the first version, and still in force. [A continuous
audit](audit-of-the-disks.md) has replaced the rule about the ids of disks, and [a later
entry](true-health-report.md) mends what it got wrong.

## What it costs

Under [5,600 to 8,500 small puts a second](repair.md), the report said healthy 30 times out of 30,
in 0.05 to 0.31 s.

## Two definitions that were wrong

- *"No group is moving."* A cluster that is rebalancing has every copy it needs, and would have
  alternated between healthy and not with each batch of moves. The copy on [a node that is
  leaving](moving-a-group.md) now counts. When a dead node came back to 1 GB of data, the first
  sample was unhealthy and the other 24, through 8 s of moves, were healthy.
- *"All the members agree."* Three wiped nodes agree perfectly. Only the catalog knows what should
  exist, and reading all of it takes seconds even for a small cluster. But a saved chunk is on two
  disks at least. So the map recorded the id of each node's disk as of the last time that all was
  accounted for. If two differed, the cluster was unhealthy until a reading of the catalog had
  counted what was lost (`0bd3672`).

A test of ours was wrong too. It expected 100 chunks that lacked a copy, from 100 uploads made with
a node down, and got 101. We had assumed one chunk to an upload, but one that gives up on a node
goes on in a new chunk. It now requires that every chunk is counted, however many.

## Limits

Two old disk images that were put back at once kept their ids, so they started no such reading. That
[has since been mended](audit-of-the-disks.md). A group too large to list in 15 s makes the report
unhealthy while it moves.

**Topic:** Failure, repair and collection. Scripts wipe the next node as soon as they see "healthy".
