# Moving a key range, and growing the cluster

A range of the catalog's keys is copied to its new shard while it is still being written, and is frozen only for the last few changes. No
process holds a lock meanwhile, so any may take the next step, and a gateway finishes a hand-over that a dead keeper has left.

**Partly replaced:** a range now [moves as files and a numbered log of changes](moves-by-files.md). The copy, the log and the figures here
are from etcd. [The catalog](../docs/design/catalog.md#moving-a-range) describes the present steps.

## The problem

A shard holds a few million objects, so a growing cluster has to hand keys to new shards while they are written. All of a name's records
must go together. Without its receipts, a retry would be applied twice. Without its fences, a paused gateway could commit chunks that had
been deleted. And the range's *guard*, the record that every commit checks, holds the highest version that was purged, without which a
version could repeat. Any gateway may have an old map, and any keeper may be paused between two lines for an hour. Our engine trait has no
revisions or watches, on purpose, so the usual "copy a snapshot, then follow the stream" was not on offer.

## The options

**Freeze, copy, hand over** (db238f0). The simplest thing that is right. Writes wait for the whole copy.

**The same, in slices small enough to be brief.** Not built. At the 10,000 objects a second that we measured, a 100 ms pause moves a
thousand, so half a shard would take 2,500 changes of the map, each of which every gateway has to trip over.

**Copy while the writers keep a log.** Every commit already checks its range's guard. A flag there makes each commit add one record that
names the keys it changed. The mover copies everything, carries the log until it is short, freezes, carries the rest, and hands over.

About 100,000 objects, on a busy machine:

| | Writes wait | Slowest write | Until the new map |
|---|---|---|---|
| Frozen throughout, 2,000 overwrites a second | 10.9 s | 11.3 s | 11 s |
| Frozen throughout, 64 at a time | 6.5 s | 6.6 s | 7 s |
| With a log, 2,000 a second | 77 ms | 0.5 s | 62 s |
| With a log, 64 at a time | 38 ms | 2.0 s | 44 s |

The last two moved more old versions, left by earlier runs. The log makes a move several times longer, and nobody waits for that. The
frozen copy's wait grows with the range, and would be minutes for a real one.

## Choices within it

**No mover holds a lock.** A *mover* is any process that takes a step of the move. Our first sketch gave the mover a token on both shards,
and had to reason about two movers that each held one. What matters is only that a value never replaces a newer one. So a mover reads a
counter on the destination, then the source, and writes only if the counter is unchanged. Any number may run at once, and a commit that
timed out needs no special case. Deleting the old copy has its own record for the same reason: without it, a keeper that woke after the
range had come *back* would delete live objects.

**One log record for each transaction, under a random key,** not a mark for each key. A mark can be cleared only if it is unchanged,
so one hot name would fail a whole page of clears. The price is that the log grows with every write while the destination is down.

**A key's first letter says whether it moves.** Every kind of record with a lower-case letter does. Multipart records were being added at
the same time, and moved with no change here.

**Writers lift a freeze** that lasts half a second (longer each time, so that a slow mover gets through). It is safe since the source gives
the range up, or *releases* it, only by comparing the frozen guard, and it covers a dead keeper and a dead destination alike.

**The destination is chosen simply:** an empty shard gets half of the fullest. Taking a little from each would be more even, but ranges
would grow with the square of the shards, since we never merge them.

## What we got wrong

**"The gap between release and the new map is two commits, and the standby will come."** The first fault test killed both keepers in
that gap, by accident: its harness was busy and did not restart them. Half of all names were then unreadable for as long as we cared to
wait, though nothing else in the data path needs a keeper. Now a caller that has been refused for half a second takes the last two
steps itself. It is the one case in which a gateway writes the map, so a release that adds a field to the map must not be rolled out
in the middle of a move.

**"Links are in the budget, so they are safe."** With 500 storage nodes the keeper marked them all down, and stayed so. It had a 119 MiB
budget, its links cost 160 KiB each, and its sweep opens a second to every node. Links, the connections to other nodes, may use the whole
memory budget, since pages cannot be freed without them, and then no page was left to read a status into. Links now get half, and the
quietest closes to make room.

**"Clients that start at random places in the list spread well enough."** 600 of them gave the fullest of 40 gateways 1.30 and 1.33 times
the mean. Now the first gateway that a client meets assigns it the next four. Our first version waited only half a second for that, and when
600 clients started against one address it kept 280 connections, pinned by their uploads. With one address there is nothing to gain by not
waiting, and now the spread is exact.

**"A move only ever has to wait."** Add a shard, lose its machines before the hand-over, and the move could be neither finished nor dropped:
the cluster stayed unhealthy, so a rolling restart would have waited for ever too, while the source's log grew.

## Calling a move off

There is no new command. Taking the shard out of the topology says it already, so a move to a shard that is leaving, and has no keys, is given up.

Our first idea was to raise the range's epoch, as a release does. But that *is* how a mover knows of a release, so one that woke late would have
activated the destination. Simply clearing the guard's flag fails another way: that mover takes the next move's flag for its own, and carries off its log.
So the source keeps a record that the move was called off, and every read and swap of the guard by a mover checks it.

The destination may come back, with rows that have been deleted since. We could have a later move clear them, but "delete all that this shard holds" is
a dangerous thing to do on the strength of an address in a config. It is refused instead, and the operator empties its folders.

## Found by reading, for 1,000 nodes

Every node fetched the whole map on each change; it now fetches deltas, made from the encoded fields so that new fields need nothing.
Planning each group move sorted all nodes for every group. And a cluster kept the number of groups that it was born with, so one that
began with 4 storage nodes could never have used more than 96.
