# A restart audits only the node's groups, if their other members have kept their disks

The map records the process that each storage node was when every chunk of its groups was last seen on a
write quorum. While a group has enough such processes, comparing its nodes shows every chunk, and a start needs no
pass over the catalog. [Failure and repair](../docs/design/failure.md#restarts-without-a-pass) has the rules.

**Status:** in force. It narrows [the rule that any start calls for a pass](audit-of-the-disks.md).

## The problem

A pass did 126,000 chunks a second. One restart left a cluster of 2 million objects unhealthy for 16 s, and would
leave one of ten billion so for 22 hours. A rolling restart of 334 machines would take most of a year.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| A token that a node hands over when it stops cleanly | It does nothing for a crash or a new disk, and a keeper must be there to take it. |
| Clear a node once it agrees with members that have kept their *audited* incarnations | Wrong in three ways, below. |
| Raise the epochs of the node's groups, in place of waiting for the gateways | It would work beside a dead gateway. But writes that meet a new epoch leave short chunks and orphans, at every restart. |
| **A second record, of quorums, with former members** | A wiped node is cleared at once if the others agree, and the report's own comparison covers its refill. |

Why agreement with audited members is not enough:

- A pass shows that a chunk has one copy, not two. Wipe A and B, let the pass find everything on C, and wipe C before repair
  has ended. A and B are audited, and all three agree.
- A chunk is on A and C. C dies, A is wiped, and the group moves on without C. Its members agree, and C comes back
  empty and in no group.
- A answers a seal, is wiped and is cleared, and only then does B answer. The chunk is saved with one copy.

## Wrong guesses

- We took the existing wait for the gateways to cover that last case. In a long upload it began only when a chunk's seal had
  ended, which was enough for a pass. It now begins before the seal.
- We counted the seats in doubt. While groups move, one node can occupy two, as a member and a former member, and 13 of 36
  simulated rolling restarts then cost a pass. A quorum has different nodes as well as different seats, so the smaller count holds.
- After lost objects were deleted, their garbage notes still named chunks with too few pieces. The group audit waited for
  those until `grace` had passed. It now leaves out remnants, as the report does.

## Figures

Six storage nodes hold objects of 128 bytes, with no clients. One is killed and started. Each figure is one run. Those from
before are of a release build; the others are of the test build, with data in memory, on six busy cores.

| From the start until healthy | 200,000 objects | 2 million |
|---|---|---|
| Before | 2.8 s | 15.9 s |
| With the group audit | 1.35 s | 1.25 s |

We have not measured 20 million.

The simulator's histories of restarts notice ten mutants of these rules, each within 56 seeds. They did not notice, in 72, that a former
member is forgotten as soon as its move ends. Only unit tests guard that, the new epoch of a moving group, and the emptying of the record after damage, a
restore or a map that has gone back. Nothing tests its emptying when a pass needs a node that is no occupant.

## Not done

A pass that one group calls for reads every record, since the catalog has no index by group. Its batches are 16,384
chunks, so with thousands of nodes each request asks for only a few; we have not measured it there.

**Topic:** Failure, repair and collection. One restart of a storage node would have meant a day of ill health at ten billion objects.
