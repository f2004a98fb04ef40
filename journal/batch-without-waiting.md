# Work is batched, but never waits for a batch

Work is sent at once if nothing is under way, and otherwise with whatever else has queued when that
ends. No small operation waits for another to join it.

**Status:** decided in the second version, and still in force. The rule covers a connection's
writes, a chunk's appends, a storage node's syncs, the batches to a shard, Raft's entries and the
syncs of its log. Waiting was tried earlier, [for etcd](replaced/etcd-batching.md) and [for storage nodes'
syncs](direct-writes.md#what-gained-nothing). Later, a batch of commands was made to
[wait for those in flight unless it is as large as they are](catalog-round-trips.md).

## The two waits that remain

Both are for a small upload's *own* bytes, without which it could not end anyway. The Rust client
waits 5 ms for a source that is not yet ready, and the gateway waits 10 ms for the mark that ends
the body. We measured small puts from a source that gives 20 MB/s, in one run of all four builds at
the same time ([the set-up](tasks-run-where-woken.md)).

| Waits | Servers' CPU for a put, us | The gateway's part of that, us | Cores used by the client |
|---|---|---|---|
| **Both** | 3,602 | 645 | 0.10 |
| Only the client's | 3,593 | 655 | 0.09 |
| Only the gateway's | 3,671 | 743 | 0.14 |
| Neither | 4,102 | 852 | 0.13 |

The gateway's wait is kept for clients that do not wait themselves. The client's also shows whether
a body of unknown size is small, so that it can take [a slot that is reserved for small
operations](reserved-slots.md).

**Topic:** Speed. The wait matters more than the CPU.
