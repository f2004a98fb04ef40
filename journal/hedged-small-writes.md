# A small write that is late goes to a second group too

When two nodes of a group went silent together, a small put waited 9 s, for their links to die. After 60 ms it now also writes its bytes to a
group that can do without them, and commits the chunk that is durable first.

**Status:** in force.

## The options

One silent node costs nothing, since two copies are enough. With two, the put had no quorum and no error.

| | Why not |
|---|---|
| Give up the first group after a short time | When all disks are slow, every put would be given up, and none would end. |
| Fail the calls when their link has missed a ping | That takes 750 ms, and a node whose disk hangs answers pings. |
| Send the missing copy to a fourth node | A chunk's nodes are its group's, and the record names only the group. |
| **Write a second chunk, and cancel neither** | Chosen. The loser is never named, and is collected as that of a failed write is. |

The wait and the budget are those of [reads](limiting-hedges.md), with figures of their own: the wait grows with the usual time of a write,
and one write in twenty may be sent twice, after a burst of 64. The second group must have a quorum of nodes that the put is not waiting for, and
the first must lack one. A hedge that wins counts against the late nodes, and three such eject them.

*A wrong guess:* the first version did not test the first group. We took it that a late put is waiting for two nodes. On starved cores it was often
the gateway itself that was late, and even a cluster of three then wrote a second chunk to the same disks. Tests that count chunks found the
extra ones. A loser is not noted as garbage at the commit, so it stays until the sweep finds it.

## What it gives

Two nodes of seven were paused for 6 s, under 470 small operations a second beside bulk. The worst wait was 66 and 332 ms in two trials, and no call
failed. That was a build with assertions on a very busy machine, where the trials with no fault had 13 and 401 ms. Before, at the full load
and on a quiet machine, it was 6,029 to 9,044 ms.

**Topic:** Failure, repair and collection. Two silent nodes had held a put for nine seconds.
