# The catalog's rules run in the shard

The *rules* decide what a write does to the catalog: whether it is a retry, whether its condition
holds, and which version it gets. Every write is now one *command* to a shard, whose leader runs the
rules against its own keys and replicates only the resulting changes. So there is no read before a
write and no race between gateways, and the mechanisms for coping with that race are gone.

**Status:** decided in the second version, and still in force. It replaces [committing by
compare-and-swap](replaced/etcd-compare-and-swap.md), and [queueing writes to popular
names](replaced/etcd-queued-writes.md).

## The problem

Each gateway used to read a name's records, run the rules itself, and commit by compare-and-swap.
When forty gateways wrote one name, one of them won in each round trip. Six mechanisms were added,
one after another, to make that bearable: a guess at the records, a read ahead, a cache of the last
write, a queue in each process, a queue of writes in the catalog, called *offers*, and a table of
popular names.

They were not enough. On `01ce931` the hundred most popular names were 99% of the slowest puts, and
a burst of 12 s on popular names stopped puts for 67 s after it had ended.

## The options

The figures are from a prototype, for three members together.

| Where the rules run | Overwrites a second of one name, at full load | CPU for an overwrite, at 10,000 a second | Remark |
|---|---|---|---|
| The rules in each gateway | 8,500 a second | 330 us, and 242 in the gateways | |
| The rules in every member | 69,000 to 83,000 | 176 to 190 us | Members of different versions could diverge |
| **The rules in the leader only** | 78,000 | 126 us | Followers read nothing |

## How it is arranged

- `format` has the keys, records, commands and replies. `rules` turns a command into a reply and
  *effects*, or changes to keys, with no I/O. `client` routes and retries.
- A command names its range and that range's *epoch*, which rises when it changes owner. One
  function checks that, refuses changes to a range whose writes are paused for a move, and logs
  changes to a range that is moving, so no rule can forget to.
- A command that fails has no effects, whatever its rule had done by then. Before, several writes
  shared one transaction, and each rule had to change nothing until it could no longer fail.
- Compare-and-swap remains as one command, for the cluster map, leadership, moves and restores.
- A command may arrive twice, or late. That is the same as a gateway that was paused, for which the
  rules were already made.

**A commit that went unanswered is never reported as failed.** Its outcome is unknown, and as before
only a *receipt*, the stored result of the write, can settle it. The steps that come before the
commit, such as a checkpoint, are now commands even when they change nothing. They never report an
unknown outcome, since the write has had no effect either way.

**A full shard** refuses objects, parts, buckets, multipart uploads, first checkpoints and the files
of a move. It looks for a receipt first, so a replay still gets its answer. The client is told
`Unavailable`, which it retries, and not `StorageFull`, which would end the operation.

## What we had wrong

We expected the crate to shrink, and it did not. Offers, the queues, [the keeper's counter of
time](replaced/waits-survive-restarts.md) and the embedded store came to about a thousand lines. But a
function that runs in the gateway needs no format, and twenty commands with their replies need 550
lines. The logical clock and [the estimate of where to split a
range](moves-by-files.md#where-to-split) took the rest. What did shrink is the path of a put, which
no longer passes through a queue for its name, or a task that drives that queue.

**Topic:** The catalog. Gateways that ran them raced for popular names.
