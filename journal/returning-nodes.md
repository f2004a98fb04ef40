# A node that returns gets its groups back

A storage node that was taken for dead and returns is swapped back into each group of which it still holds half.
Nothing but maintenance that an operator has announced delays repair.

**Status:** in force. It extends [moving a group](moving-a-group.md).

## The problem

A node of 126 MB that returned just as its moves began cost 241 MB of copying: everything away, and a new share back.

## Options

| Option | |
|---|---|
| Wait 15 minutes for a whole silent domain | It guesses, and leaves data short while it does. |
| Put the old members back, and drop the newcomer | The newcomer has chunks that were written meanwhile, and may be half of their quorum. |
| Swap back only while the move is under way | Small groups end their moves within seconds, and would be copied twice. |
| **Swap back leavers and strays alike, at a later epoch** | Chosen. It is an ordinary move, which has little to copy. |

Repair drops a stray's chunks as soon as it sees them, which would race with the swap. So the map marks a node that
was taken for dead, and nothing is dropped from it until the planner has seen it again. The mark also keeps the
planner from calling off its own moves that even out the disks, whose leavers are alive and full too.

[Planning](../docs/benchmarks/disks.md#measured) has the figures. What was written to a node's groups while it was away
must still be copied, so they grow with the outage.

## Maintenance

Its end is a date by a gateway's clock. The leading keeper also counts the time itself, so a clock that is far
ahead cannot hold back repair for longer than was asked, from each change of leader. A group with nothing to spare does not wait.

## Half of what

Seed 270208666 failed with "storage-6 came back with 25 chunks, and has 11". Its 25 chunks were 54 KB, and 4.5 MB were written
while it was away. By bytes it held under half of 16 of its 24 groups, so it dropped those, and was then sent others to even the
nodes out. A copy costs operations as well as bytes, so half of the chunks now counts too. The check is unchanged.

Taking back every group of which a node holds anything would never copy more. But a disk that is weeks old would then
have all its groups moving at once, for days, with most reads going to a member that lacks the chunk.

## A seed that fails

Seed 270308217 fails with "healthy with storage-5 back, yet name-63 cannot be read". The node returns on an old copy of its disk, which was taken after bits had been flipped
in it. Before the scrubber gets there, the scene kills two more nodes, and expects every object to be readable. We took that for unread damage,
which health does not cover. It was [a bug](bugs/returning-node-replaces-good-copies.md): the keeper had deleted the good copies.

## A slow start

The time that a node spent reading its folder was at first not counted towards `dead_after`, so that a full disk would not be given up
before it had started. Two nodes on slow disks then left chunks with one copy for as long as they took. A start of 16 TB
takes 15 s, and a node that returns gets its groups back, so the exception was deleted.

**Topic:** Failure, repair and collection. A reboot had copied a machine's data twice.
