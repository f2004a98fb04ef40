# The catalog's rules run in the shard

Every write to the catalog is one *command*. The shard's leader runs the rules on it, against its own keys, and replicates only the
resulting changes. So there is no read before a write and no race between gateways, and the mechanisms that fought that race are gone.

This replaces the way of committing in [The catalog and its receipts](catalog-receipts.md), and all of [One name, forty gateways](hot-names.md).

## The problem

Each gateway used to read a name's records, run the rules itself, and commit by compare-and-swap. When forty gateways wrote one name, one of them
won in each round trip. Six mechanisms were added, one after another, to make that bearable: a guess at the records, a read ahead, a cache of the
last write, a queue in each process, a queue of writes in the catalog, called *offers*, and a table of hot names.

They were not enough. On `01ce931` the hundred most popular names were 99% of the slowest puts, and a burst of 12 s on popular names stopped
puts for 67 s after it had ended.

## The options

The figures are from a prototype, for three members together.

| | One name, flat out | CPU for an overwrite, at 10,000 a second | |
|---|---|---|---|
| The rules in each gateway | 8,500 a second | 330 us, and 242 in the gateways | |
| The rules in every member | 69,000 to 83,000 | 176 to 190 us | Members of different versions could diverge |
| **The rules in the leader only** | 78,000 | 126 us | Followers read nothing |

## How it is arranged

- `format` has the keys, records, commands and replies. `rules` turns a command into a reply and effects, with no I/O. `client` routes and retries.
- A command names its range and that range's epoch. One function checks the range's guard, refuses changes to a frozen range, and logs
  changes to a range that is moving, so no rule can forget to.
- A command that fails has no effects, whatever its rule had done by then. Before, several writes shared one transaction, and each rule had to
  change nothing until it could no longer fail.
- Compare-and-swap remains as one command, for the cluster map, leadership, moves and restores.
- A command may arrive twice, or late. That is the same as a gateway that was paused, for which the rules were already made.

**Unknown, never failed.** Once an attempt at a commit has gone unanswered, only a receipt can settle it, as before. The steps that come before
the commit, such as a checkpoint, are now commands even when they change nothing. They never report an unknown outcome, since the write has had no effect either way.

**A full shard** refuses objects, parts, buckets, multipart uploads, first checkpoints and the files of a move. It looks for a receipt first, so a replay
still gets its answer. The client is told `Unavailable`, which it retries, and not `StorageFull`, which would end the operation.

## What we had wrong

We expected the crate to shrink, and it did not. Offers, the queues, the keeper's ticks and the second engine came to about a thousand lines.
But a closure that runs in the gateway needs no format, and twenty commands with their replies need 550 lines. The logical clock and the estimate of
a range's median took the rest. What did shrink is the path of a put, which no longer passes through a queue for its name, or a task that drives that queue.
