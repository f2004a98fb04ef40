# An upload is stopped from committing before its chunks are deleted

To delete an unfinished upload's chunks, the keeper first *fences* that upload, with a record in the
catalog that stops it from ever committing. It then reads everything that the name refers to, and
deletes only the chunks that are not there. No clock decides whether a deletion is safe. [Failure
and repair](../docs/design/failure.md#collection) describes the result.

**Status:** decided in the first version, and still in force. Two things have changed. Replaced
versions [need no fence](collecting-old-versions.md), and waits are counted by [the shard's
clock](logical-clock.md), not by the keeper's. The catalog was still etcd when the figures here were
taken.

## The problem

Space leaks in three ways. A replaced or deleted version leaves a *garbage note*, a record that
lists its chunks. An abandoned upload may leave a *checkpoint*, which lists those that it had saved.
And an *orphan* is a chunk that no record leads to: its gateway died before any checkpoint, or a
node was away when it was collected, or an old disk brought it back.

All three end in one routine. It fences the upload in the catalog, then reads what the name refers
to, and deletes only what is not there. We call that a *proof* that the chunks are garbage. It never
expires, so a keeper may sleep for a day between proof and deletion. Everything else, such as [the
search for orphans](finding-orphans.md), only chooses candidates, and a mistake there cannot lose
data.

Figures are single runs of release builds on a default local cluster, on 32 cores that other work
kept at a load of 35 to 130.

## Why the proof needs no transaction

Our first plan was to read all of a name's lists of chunks, and to commit the deletion only if
nothing had changed meanwhile. For a popular name, that commit might never succeed.

But once an upload is fenced, its chunks can only move forwards: from a checkpoint to the object's
record, and from there to a replaced version. So the keeper fences first, and then reads those three
in that order. A chunk that it does not find is garbage for good.

## When is an upload dead?

The obvious test is the time in its id. But that says when it began, by another machine's clock, and
most of a farm's uploads are slow: the test would end them for being so. Instead a gateway rewrites
the checkpoint of a live upload once a minute. The keeper timed, on its own monotonic clock, how
long a checkpoint had not changed or a chunk had had no record.

A new leading keeper started counting again, and we thought that this only delays things. That was
wrong: if keepers restart more often than the wait lasts, nothing is ever collected. [The waits are
now counted in the catalog](replaced/waits-survive-restarts.md).

## How many proofs to run at once

The *grace time* is how long a replaced version is kept for the downloads that have begun. Here it
was 2 s, and 128 streams overwrote 2,000 objects of 8 KiB as fast as they could, for 22 s.

| Proofs in flight | Overwrites a second | Garbage chunks at the end | Time until those were gone |
|---|---|---|---|
| 64 (`0bd3672`) | 3,844 | 60,920 | 12 s |
| 256 | not recorded | 80,663 | 47 s |
| 64, with scans that batch | 5,410 | 79,312 | 17 s |
| 256, with scans that batch | 3,973 | 42,786 | 5 s |
| 512 when behind, deleting one round while proving the next | 4,283 | 10,116 | 3 s |

Our first guess was that too few proofs were in flight, and raising their number gained nothing.
Each proof scans a name's checkpoints. It nearly always finds none, but it asked for up to 256 rows,
and a batch of requests to the catalog is closed at 1,024 rows *asked for*. So only four proofs
shared a request. A proof now asks for 4 rows first, so that its scans batch.

The last row is what we kept, and its backlog is little more than the grace time's worth of writes.
More proofs take room in the batches that clients' commits wait in, so the keeper stayed at 64 until
a note was late by a whole grace time.

That was not enough for the farm. Versions are now [collected in batches, with no
fence](collecting-old-versions.md).

## Two ways in which repair undid collection

- A node that was away comes back with chunks that the others have deleted, and repair would copy
  them back. So before it copies a chunk's only copy, it asks whether the upload is fenced, and if
  so runs the proof. In the test, an old disk brings back 200 deleted objects and lacks 30 new ones,
  and exactly the 30 are copied.
- We had reasoned that a deletion under way would be over before repair looked at a missing copy for
  the second time. In the second run above it was not. Repair copied 252 chunks of which one copy of
  three had just been deleted, and 3,133 were deleted a second time as orphans. Nothing was lost,
  but the work was wasted. The keeper now lists what it is deleting, and repair passes over that.
  Both counts were 0 in the three later runs.

## Defaults

The grace time is 2 minutes, and an upload counts as abandoned after 5, so that space comes back
while someone is watching. A farm that reads large files for an hour while they are being replaced
should raise the grace time. A download that outlives it ends with a clear error.

**Topic:** Failure, repair and collection. So no clock decides whether a deletion is safe.
