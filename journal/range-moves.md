# A range of keys is copied while it is written, and no process locks the move

A range of the catalog's keys is copied to its new shard while it is still being written, and is
*frozen*, so that writes wait, only for the last few changes. No process holds a lock meanwhile, so
any may take the next step, and a gateway finishes a hand-over that a dead keeper has left.

**Status:** decided in the first version. The steps stand, but the copy and the log have been
**replaced** by [files and a numbered log of changes](moves-by-files.md). The figures here are from
etcd. [The catalog](../docs/design/catalog.md#moving-a-range) describes the present steps, and a
move can also [be called off](calling-off-a-move.md).

## The problem

A shard holds a few million objects, so a growing cluster has to hand keys to new shards while they
are written. All of a name's records must go together. Without the stored results of its writes, a
retry would be applied twice. Without its *fences*, which stop abandoned uploads, a paused gateway
could commit chunks that had been deleted. And the range's *guard*, the record that every commit
checks, holds the highest version of any deleted name whose record was removed, without which a
version could repeat. Any gateway may have an old map, and any keeper may be paused between two
lines for an hour. Our interface to the store had none of etcd's revisions or watches, on purpose,
so we could not copy a snapshot and then follow a stream of changes, as is usual.

## The options

**Freeze, copy, hand over** (`db238f0`). The simplest thing that is right. Writes wait for the whole
copy.

**The same, in slices small enough to be brief.** Not built. At the 10,000 objects a second that we
measured, a 100 ms pause moves a thousand, so half a shard would take 2,500 changes of the map, each
of which costs every gateway a refused request.

**Copy while the writers keep a log.** Every commit already checks its range's guard. A flag there
makes each commit add one record that names the keys it changed. The process that moves the range
copies everything, and then copies the keys that the log names, until the log is short. It then
freezes the range, copies the rest, and hands over.

We moved about 100,000 objects, on a busy machine:

| Method, and the load | Writes wait | Slowest write | Until the new map |
|---|---|---|---|
| Frozen throughout, 2,000 overwrites a second | 10.9 s | 11.3 s | 11 s |
| Frozen throughout, 64 overwrites at a time | 6.5 s | 6.6 s | 7 s |
| With a log, 2,000 a second | 77 ms | 0.5 s | 62 s |
| With a log, 64 at a time | 38 ms | 2.0 s | 44 s |

The last two moved more old versions, left by earlier runs. The log makes a move several times
longer, and nobody waits for that. The frozen copy's wait grows with the range, and would be minutes
for a real one.

## Choices within it

**No mover holds a lock.** A *mover* is any process that takes a step of the move. Our first sketch
gave the mover a token on both shards, and had to reason about two movers that each held one. What
matters is only that a value never replaces a newer one. So a mover reads a counter on the
destination, then the source, and writes only if the counter is unchanged. Any number may run at
once, and a commit that timed out needs no special case. Deleting the old copy has its own record
for the same reason: without it, a keeper that woke after the range had come *back* would delete
live objects.

**One log record for each transaction, under a random key,** not a mark for each key. A mark can be
cleared only if it is unchanged, so one popular name would fail the clearing of a whole page of
marks. The price is that the log grows with every write while the destination is down.

**A key's first letter says whether it moves.** Every kind of record with a lower-case letter does.
Multipart records were being added at the same time, and moved with no change here.

**Writers lift a freeze** that lasts half a second (longer each time, so that a slow mover gets
through). It is safe since the source gives the range up, or *releases* it, only by comparing the
frozen guard, and it covers a dead keeper and a dead destination alike.

**The destination is chosen simply:** an empty shard gets half of the fullest. Taking a little from
each would be more even, but ranges would grow with the square of the shards, since we never merge
them.

## A wrong guess

We thought that only two commits lay between the source's release of a range and the new cluster
map, and that a standby keeper would make them if the leader died. The first fault test killed both
keepers in that gap, by accident: its harness was busy and did not restart them. Half of all names
were then unreadable for as long as we cared to wait, though nothing else in the data path needs a
keeper.

Now a caller that has been refused for half a second takes the last two steps itself. It was the one
case in which a gateway wrote the map, so a version of Keelhaul that adds a field to the map must
not be rolled out in the middle of a move.

**Topic:** The catalog. Pausing writes for the whole copy took 11 s for 100,000 objects.
