# Orphaned chunks are found with a Bloom filter of the catalog

An *orphan* is a chunk that no record of the catalog leads to. A job called the *sweep* scans the
catalog into a Bloom filter, of two bytes for each chunk, and tests every storage node's chunks
against it. Only those that are not in the filter go on to [the proof that they are
garbage](collection.md).

**Status:** decided in the first version, and still in force. The figures are single runs on etcd,
on 32 cores that other work kept at a load average of 35 to 130.

## Why

Asking the catalog about each chunk would add three reads to every write, for ever. A Bloom filter
can mistake an orphan for a chunk that is named, but it is seeded afresh for each pass, so an orphan
that it hides in one pass is found in the next.

## A wrong guess

We expected a pass to be cheap from the start. It was not:

| Build | Chunks | Time for a pass | Catalog's CPU | Storage nodes' CPU | Disk reads |
|---|---|---|---|---|---|
| As first written (`315bb45`) | 242,645 | 54 s | 39 s | 13 s | 836,095 |
| [etcd stops a scan at its limit](replaced/etcd-lists.md) (`26a08d1`) | 188,897 | 3.2 s | 1.6 s | 1.1 s | 566,691 |
| Nodes list their chunks from memory alone (`73e19cc`) | 265,915 | 3.0 s | 3.0 s | 0.2 s | 0 |

etcd counts the whole range behind a limited read, which made a paged scan quadratic. And a node's
list of its chunks read each one's header to give its object's name, which only an unmarked chunk
needs; those reads were cached here, and would be seeks on a real node. Passes are now spaced to
average 2,000 chunks a second, which at these costs is about 3% of one core for the whole cluster.
The price is that a billion chunks are swept once in six days.

**Topic:** Failure, repair and collection. Asking about each chunk would add three reads to every write.
