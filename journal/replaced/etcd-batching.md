# Requests to etcd were batched, but never delayed

A gateway sent whatever had queued for a shard as one request, with up to two such requests in
flight. It did not wait to make a batch larger, because we care more about the wait than about the
CPU.

**Status:** decided in the first version. **Replaced** by [the batch
protocol](etcd-batch-protocol.md), and then by [our own Raft shard](../catalog-on-raft.md). [Never
waiting for a batch](../batch-without-waiting.md) is still the rule.

## The options

We tried fewer requests in flight, and a least gap between batches (`80c4592`). The set-up was that
of [the first costs of etcd](etcd-compare-and-swap.md#what-it-cost), on a busy machine. Each cell
gives etcd's CPU in us for an operation, and then the p50 in ms.

| Requests in flight, and the gap | Puts, 2,000 a second | Puts, 128 at a time | Gets, 8,000 a second | Gets, 128 at a time |
|---|---|---|---|---|
| **2, none** | 1,353; 3.4 | 173; 12.3 | 213; 1.5 | 43; 2.3 |
| 1, none | 830; 5.1 | 174; 7.0 | 267; 1.5 | 45; 2.2 |
| 2, 1 ms | 1,891; 1.8 | 205; 5.6 | 185; 2.4 | 40; 3.1 |
| 1, 1 ms | 1,450; 2.4 | 178; 5.7 | 189; 2.1 | 42; 3.3 |
| 2, 2 ms | 745; 5.8 | 248; 42 | 102; 3.0 | 33; 3.5 |

We expected the gap to win clearly. For puts, other programs' use of the disk moved the figures more
than the setting did, since slow syncs make large batches. For gets at a middling rate, a gap of
2 ms halved the cost and doubled the wait, so we used no gap.

One request in flight could not be told apart from two. We kept two, because with one an operation
waits for up to two round trips on a slow link. We noted that this deserved another run on a quiet
machine.
