# Every wait is counted by the shard's own clock

The catalog keeps many things for a set time: the results of writes, replaced versions, idle
uploads, and objects under an expiry rule. All those times are measured on a *logical clock*, a
count that the shard's leader advances through its Raft log. No wall clock can shorten them.

**Status:** decided in the second version, and still in force. It covers `retention`,
`retry_window`, `grace`, `abandon_after`, `multipart_expiry` and expiry rules. It mends [the fault
in `retention`](replaced/retention-and-clocks.md), and replaces [a count that keepers
advanced](replaced/waits-survive-restarts.md). Wall clocks are now used only to [recognise old
retries](refusing-old-dates.md).

## The problem

A gateway stamped a result with its wall clock, and the keeper purged it by another. Three tests in
`testing/system/audit/clocks.rs` make clocks wrong by two hours. All fail on `01ce931`:

| With | On `01ce931` |
|---|---|
| `retention` of an hour | A resent delete was applied again, and removed a newer object |
| An expiry rule of an hour | It deleted an object that was seconds old |
| All clocks ahead for a while, and then put right | A new put was refused as too old, as all would have been for two hours |

The last of those has [a remedy of its own](refusing-old-dates.md).

## How it counts

The leader adds one period to the clock after it has waited for that long on its monotonic clock. A
write stamps its records with the *next* reading, so a record is never said to be older than it is.
A wait may last two periods longer than was asked for, and does not count the time for which the
shard had no leader.

## The options

| Option | Verdict |
|---|---|
| Keep wall clocks, but stamp a result no earlier than the latest time that its range of keys has seen | It mends a gateway whose clock is behind, but not a keeper whose clock is ahead. |
| Use the count that keepers already advanced in each range, for replaced versions and idle uploads | Each step of that count changed a record that every commit checks, and so failed one commit of every gateway. The length of a step depended on the settings, and the count stopped when the keepers did. |
| **A clock in the shard** | Chosen. It costs each member one sync a second, and each object's record up to 7 bytes. |

Only the last was built. Shards' clocks have nothing to do with each other, so a range's time is its
shard's clock plus an offset that the range stores. A move to another shard sets the offset so that
the range's time goes on from what was read on the old one. A restore first started every age at
zero, and [now keeps it](restore.md#objects-keep-their-ages).

## What is left

A *monotonic* clock that runs fast shortens every wait in proportion. [Two
things](refusing-old-dates.md#what-is-left) still depend on wall clocks.

**Topic:** The catalog. Wrong wall clocks could have a delete applied twice.
