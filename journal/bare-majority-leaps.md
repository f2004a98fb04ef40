# A bare majority goes on by the notes, and leaps to an unused era of terms

Two members of three, or three of five, that cannot rejoin for want of replies check their best log against the storage nodes' notes. If it lacks
nothing they reserve a new range of terms in those notes, and elect a cold leader there. A write that needs no note now needs one, or more than a majority.

**Status:** in force, but [it needs more proof](leap-needs-proof-without-any-one-domain.md) than is described here. It replaces [the pledges](bugs/three-down-after-one-restart.md) and [the counts in shared memory](bugs/three-down-after-one-crash.md).

## The problem

After a power cut of three machines, one did not boot, and no read was served in 45 s. etcd and Ceph serve. A member cannot tell its disk from an
old copy, so it needed both others. Three mechanisms showed a disk to be current after an error, a clean stop and a crash. None could after a power cut.

With one old disk, the two may have forgotten confirmed writes, writes that need no note, and votes.

## The options

| Option | Why not |
|---|---|
| Make the override automatic | With one old disk the two commit in a later term, the shard stops, and the third member's return no longer helps. |
| Ask the notes first, keep the terms, and have reads compare reigns | That mends reads only. A forgotten vote still gives one term two leaders, so Raft's log matching fails, and the third may return with the better log. |
| Jump by a fixed or a random number of terms | The jump itself can be forgotten. The next pair then lands on the same terms, or below them. |
| Jump to the wall clock | Nothing else here trusts a clock for safety. |
| **Reserve the era in the notes** | Chosen. It costs one more sync on two domains, only in a leap. Reads need no change, since a term still has one leader. |

Only the last was built.

## What it gives up

The old argument stands: if a change of the map has no note and is on only a bare majority, nothing that survives need know of it. So it now waits
for its note or for one more member, and so do reads of the map. With a member of three *and* all storage domains but one down, tokens can no longer be revoked.

A shard that has no witnesses yet makes no leap, and has lost the pledges too. It holds no object.

Two that do lack a confirmed write, beyond the tails, wait for the third. That takes an old disk, and they do not fetch it from anywhere else.

## What the first design missed

- A member that ran throughout still counted as proven, so with the third's vote a leader could be warm, and skip a tail that only the notes had. A proof now ends with its era.
- The third may have *committed* a write that was never answered. raft-rs acknowledges anything up to its commit index without comparing. It is now refilled.
- Links to witnesses were numbered by term. A member can try many leaps in one term, and would have taken an old answer for a new one.

## Evidence

The proof's simulator takes minorities away in turn, with one disk old or none. Its mutants `no-leap`, `leap-without-notes`, `era-not-reserved`,
`leap-keeps-proof`, `leapt-entries-stay` and `majority-secures` each remove one rule.

**Topic:** The catalog. Two of three serve after a power cut.
