# A shard grows from three members to five by changing over at once

The first three members go on as three until all five run with the new config. Each then begins a new run as one of five. There is no joint
quorum and no entry in the log, since two members with empty disks cannot make a majority with fewer than all three.

**Status:** in force.

## The problem

A shard's size was fixed, and the root's could be changed only by a recovery. A cluster that began on three machines could never bear two faults.

## The options

| Option | For | Against |
|---|---|---|
| Raft's own changes of membership, with learners | No pause, and no time in which all three are needed | The size would be in the log, and so as old as the disk. Rejoining, which exists because a disk may be old, would have to prove its own quorum first. |
| Rolling restarts through a size of four | No new code in the member | Seven restarts and two rounds of configs, in an order that an operator must keep. |
| **Change over at once** | The rules for empty disks already make it safe. | Chosen. A pause of one rejoin and one election. Until a new member is filled, any fault of the first three stops the shard. |

Only the last was built. To copy the store before the change would shorten that time, and is not done.

## Details that were nearly wrong

- A new member that is started with `--create` has an intact, empty log. Two of them could elect a founder that lags, while the other two still serve as
  three. So the founders record marks of creation for both that no drawn mark equals. Such a member is a stranger, and sets its folder aside.
- A founder with an empty disk takes its size from its config. Its word that the shard has grown must not count, or three of five would be empty.
- Members are numbered in the order of their names, and the notes know a creation by those numbers. So new names must sort last.

## What it costs, and what is open

At a load average of 60 to 120 on 32 cores, the slowest put took 1.7 s, and the test under load answered all of 8,514 calls. At 250 to 1,000 that test
failed in 4 runs of 4, though it lost nothing, and the test that replaces members passed. In the run that was traced, the shard was away for 5.3 s, of which one
member took 2.8 s to open its files again. The gateways took themselves for cut off, and 23 puts were still unfinished 9 s after the shard was back. Why those
were so late is not traced. To keep the store open across the change would shorten the pause.

## Five in three zones

Two members in one failure domain were refused, since both could return from one snapshot and vouch for each other. Now each member's config
names such pairs, and neither counts the other towards the majority that it must hear. A write with no note then needs all five. The price:
while a member outside its pair is dead, one that restarts waits, unless the shard has no leader and [leaps](bare-majority-leaps.md). The mutant `twin-is-a-witness` removes the rule.

`generate` places no member by itself, so it only points out a shard of three that could have five.

**Topic:** The catalog. From three members to five with no stop.
