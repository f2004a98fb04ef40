# A move of a key range is called off by removing its destination

A [move of a range](range-moves.md) to a shard that the operator has taken out of the topology, and
that owns no keys yet, is given up. There is no command for it. The source keeps a record that the
move was called off, which every later step of that move checks.

**Status:** decided in the first version, and still in force.
[Any destination with old rows](fixed-shards.md) is now refused.

## The problem

We had assumed that a move only ever has to wait. But if a shard was added, and its machines were
lost before the hand-over, the move could be neither finished nor dropped. The cluster stayed
unhealthy, so a rolling restart would have waited for ever too, while the source's log of changes
grew.

## Two ideas that were wrong

Any process may take a step of a move, and may have been paused for any time. We call one a *mover*.

- **Raise the range's epoch,** the number that changes with its owner, as the source does when it
  gives the range up. But that *is* how a mover knows that the source has given it up, so one that
  woke late would have made the destination the owner.
- **Clear the flag that says that the range is moving.** That mover would then take the next move's
  flag for its own, and carry off that move's log.

So the source keeps a record that the move was called off, and a mover checks it whenever it reads
or changes the range's state.

## If the destination comes back

It may have rows that have been deleted since. We could have a later move clear them, but "delete
all that this shard holds" is a dangerous thing to do on the strength of an address in a config. It
is refused instead, and the operator empties its folders.

**Topic:** The catalog. A lost destination had left a move that could never end.
