# A report that is true in both directions

The health report calls a chunk lost only when every storage node has said that it lacks it, and
unreachable if any node is down. A difference between a group's nodes makes the cluster unhealthy
only if the catalog names the chunk. Garbage that is too damaged to name its owner is removed once a
scan of the whole catalog has not found it.

## Lost, or only unreachable

The simulator saw reports of lost chunks that later came back, and was at first taught to allow
them. That was the wrong end to mend: the runbook tells an operator to delete lost objects.

The audit did wait for a silent node that the map listed for the chunk's group. But a write is saved
on two nodes, and a group moves on without a dead member. If that member had one copy and the
other's disk was wiped, every node that the map listed answered "no". On real processes, the new
test had 50 chunks called lost, all of which could be read once the node was started.

| Option | Why, or why not |
|---|---|
| Keep a dead member listed until it is heard | No move could end while a node is dead, which is when moves matter |
| Stop the audit while a chunk is missing and any node is silent | The smallest change. But with one machine dead for good, no object would ever be named |
| **Count and name such chunks apart** | Chosen. The operator sees what hangs on the node before giving it up |

A node that is silent but not yet marked down is still waited for, since only a whole pass takes a
finding back. When the last node returns, a pass begins at once. The price is that a chunk which is
really lost is shown as unreachable whenever any node is down. The search also starts again if the
chunk's group moved while its nodes were asked, which we found by reading.

## Garbage taken for a lack of copies

On real machines, one report with no fault counted 6,187 short chunks, between two that counted
none. The collector deletes up to a thousand chunks of a group in a round, and each node does so
when its own syncs end. The report gave a small difference five seconds to go away, but took one of
more than 200 chunks as it stood. Its new test counted 6,094 before the fix.

| Option | Why, or why not |
|---|---|
| Wait for large differences too | A guess at how far a disk can lag. The simulator's slow disk lags for longer |
| Leave out what the collector is deleting | Only the leader knows that, and a standby reports too |
| **Ask the catalog** | Chosen. A chunk that is named after it was listed was not being collected then |

The catalog is asked about 32 suspects of a group at a time, and only until one is confirmed or
something else is wrong. From then on the verdict is known, and estimates will do. The price is that
a report takes five seconds while a node is being refilled and all else is well, where it used to
answer at once. Only the chosen options here were built.

## A full shard, and a narrower code

A full shard refuses new objects, so it makes the cluster unhealthy, as a full storage node does.
The price is that `admin restart`, which waits for health, cannot be used to raise its quota.

Going from ten failure domains to nine narrows new uploads from 6+3 to 4+2. `apply` now says so
first, and asks at a terminal. We did not make it refuse without a flag, since the usual cause is
the removal of a dead node by a script, and the change undoes itself when a node is added. Warnings
gained a `kind` and a `node`, because even our own simulator had been parsing their English.

## Garbage with no name

Our first fix was to leave out of the report a lone damaged copy that named no owner. But the report
lists chunks without their owners, so that left out every lone damaged copy. A second reader showed
`keelhaul serve` calling itself healthy with an object that could not be read. The exception is
gone, and the garbage is removed instead.

The proof that a chunk may go begins with its owner's name, which is in the copy's own record. If
that was damaged the copy stayed for ever, and its group could not finish a move. We had hesitated
to drop it, since a read error can pass and it may be a last copy. The sweep already marks every
chunk that the catalog names, so it now removes such a copy if it is unmarked and every manifest
could be read. Its upload cannot be fenced, and the order may arrive late, so the node obeys only if
the copy is still damaged.

**Topic:** Failure, repair and collection. Lost means known to be gone, and garbage is never taken for a lack of copies.
