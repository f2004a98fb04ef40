# Collection: freeing space without ever freeing the wrong thing

To delete an unfinished upload's chunks, the keeper first *fences* that upload, with a record in the catalog that stops it from ever committing.
It then reads everything that the name refers to, and deletes only the chunks that are not there. No clock decides whether a deletion is safe.
[Failure and repair](../docs/design/failure.md#collection) describes the result.

Later changes: replaced versions [need no fence](catalog-size.md#collection), and waits are counted by [the shard's clock](logical-clock.md) and
not by the keeper's. The catalog was still etcd when the figures here were taken.

## The problem

Space leaks in three ways. A replaced or deleted version leaves a *garbage note*, a record that lists its chunks. An abandoned upload may leave a
*checkpoint*, which lists those that it had saved. And an *orphan* is a chunk that no record leads to: its gateway died before any checkpoint, or
a node was away when it was collected, or an old disk brought it back.

All three end in one routine. It fences the upload in the catalog, then reads what the name refers to, and deletes only what is not there. We
call that a *proof*. It never expires, so a keeper may sleep for a day between proof and deletion. Everything else here only chooses candidates,
and may be as wrong as it likes.

Figures are single runs of release builds on a default local cluster, on 32 cores that other work kept at a load of 35 to 130.

## Finding orphans

Asking the catalog about each chunk would add three reads to every write, for ever. So a job called the *sweep* scans the catalog into a Bloom
filter of two bytes a chunk, lists the nodes against it, and asks only about what is unmarked. The filter is seeded afresh each time, so an
orphan that it hides in one pass is found in the next. We expected that to be cheap at once. It was not:

| | Chunks | Pass | Catalog CPU | Storage CPU | Disk reads |
|---|---|---|---|---|---|
| first version (315bb45) | 242,645 | 54 s | 39 s | 13 s | 836,095 |
| etcd stops at a read's limit (26a08d1) | 188,897 | 3.2 s | 1.6 s | 1.1 s | 566,691 |
| inventories from the index alone (73e19cc) | 265,915 | 3.0 s | 3.0 s | 0.2 s | 0 |

etcd counts the whole range behind a limited read, which made a paged scan quadratic. And a node's list of its chunks read each one's header to
give its object's name, which only an unmarked chunk needs; those reads were cached here, and would be seeks on a real node. Passes are now
spaced to average 2,000 chunks a second, which at these costs is about 3% of one core for the whole cluster. The price is that a billion chunks
are swept once in six days.

## When is an upload dead?

The obvious test is the time in its id. But that says when it began, by another machine's clock, and most of a farm's uploads are slow: the test
would end them for being so. Instead a gateway rewrites the checkpoint of a live upload once a minute, and the keeper times, on its own monotonic
clock, how long a checkpoint has not changed or a chunk has had no name. A new leader starts counting again, which only delays things. ([Or so we thought](creep.md).)

## Keeping up

128 streams overwrote 2,000 objects of 8 KiB as fast as they could, for 22 s, with a grace time of 2 s.

| | Overwrites a second | Garbage chunks at the end | Then gone in |
|---|---|---|---|
| 64 proofs in flight (0bd3672) | 3,844 | 60,920 | 12 s |
| 256 | not recorded | 80,663 | 47 s |
| 64, with scans that batch | 5,410 | 79,312 | 17 s |
| 256, with scans that batch | 3,973 | 42,786 | 5 s |
| 512 when behind, deleting one round while proving the next | 4,283 | 10,116 | 3 s |

Our first guess, too few calls in flight, gained nothing. Each proof scans a name's checkpoints. It nearly always finds none, but it asked for up
to 256 rows, and a batch is closed at 1,024 rows *asked for*: four proofs to a request. It now asks for 4 first. The last row is what we kept, and
its backlog is little more than the grace time's worth of writes. Hurrying takes room in the batches that clients' commits wait in, so the
collector stays at 64 until a note is late by a whole grace time.

That was not enough for the farm. Versions are now [collected in batches, with no fence](catalog-size.md#collection).

## Repair and collection fought twice

- A node that was away comes back with chunks that the others have deleted, and repair would copy them back. So before it copies a chunk's
  only copy, it asks whether the upload is fenced, and if so runs the proof. In the test, an old disk brings back 200 deleted objects and lacks
  30 new ones, and exactly the 30 are copied.
- We had reasoned that a deletion under way would be over before repair's second look. In the second run above it was not: repair copied 252
  chunks that had lost one copy of three, and 3,133 were deleted a second time as orphans. Nothing was lost, but it was work against work. The
  keeper now lists what it is deleting, and repair passes over that. Both counts were 0 in the three later runs.

## Defaults

Grace is 2 minutes and abandonment 5, so that space comes back while someone is watching. A farm that reads masters for an hour while they are
being replaced should raise the first; a download that outlives it ends with a clear error.
