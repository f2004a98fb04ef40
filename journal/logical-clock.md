# Every wait is counted by the shard's own clock

`retention`, `retry_window`, `grace`, `abandon_after`, `multipart_expiry` and expiry rules are all measured on a *logical clock*, which the shard's leader
advances through its log. No wall clock can shorten them. Wall clocks are used only to recognise old keys and uploads, which are refused by spans of dates, and not by one horizon.

This closes [When `retention` trusted clocks](retention-and-clocks.md), and replaces the keeper's ticks in [A catalog that stops growing](catalog-size.md)
and [Creep](creep.md).

## The problem

A gateway stamped a result with its wall clock, and the keeper purged it by another. Three tests in `testing/system/audit/clocks.rs` make clocks
wrong by two hours. All fail on `01ce931`:

| With | On `01ce931` |
|---|---|
| `retention` of an hour | A resent delete was applied again, and removed a newer object |
| An expiry rule of an hour | It deleted an object that was seconds old |
| All clocks ahead for a while, and then put right | A new put was refused as too old, as all would have been for two hours |

## Stamps

The leader adds one period to the clock after it has waited for that long on its monotonic clock. A command stamps its records with the *next* reading,
so a record is never said to be older than it is. A wait may last two periods longer than was asked for, and does not count the time for which the shard had no leader.

| Option | |
|---|---|
| Stamp a result no earlier than a time that its range has seen | It mends a gateway that is behind, but not a keeper that is ahead |
| Extend the keeper's ticks to receipts | Each tick changed the range's guard, and so failed one commit of every gateway. Its length depended on the settings, and it stopped with the keepers |
| **A clock in the shard** | It costs each member one sync a second, and each object's record up to 7 bytes |

Only the last was built. Shards' clocks have nothing to do with each other, so a range's time is its shard's clock plus an offset in its guard. A move sets
the offset so that the range's time goes on from what was read on the source. A restore first started every age at zero, and [now keeps it](catalog-review.md).

## Dates

A library's key and every upload carry a *date*, from a gateway's wall clock. When a receipt or a fence is purged, the range must refuse that date for ever,
or a late retry would be applied again. It used to keep the latest such date, and refuse all before it. So one date from the future blocked every write until that time came.

| Option | |
|---|---|
| Purge only when the keeper's and the leader's wall clocks both call the date old | Built. Three clocks must then be wrong together, but `keelhaul serve` has only one |
| Let the horizon advance no faster than twice the logical clock | It needs a first value, from a clock that may be wrong. After a long stop, receipts would pile up for as long again |
| **Refuse spans of dates** | Built too. Dates from the future get a span of their own, and the true time stays in the gap below it |

A purged date takes the two minutes before it along, so a busy range has one span. A guard holds eight at the most. Beyond that, it fills the gap that is
smallest in proportion to its age. Our first thought was to fill the smallest gap. But an old range would keep its largest gaps for ever, and would then fill
any new one at once, including the one that holds the true time.

## What is left

- If a gateway's, the keeper's and the leader's clocks are all ahead for longer than `retry_window`, the dates of that time are refused when they really come. That lasts
  for about as long as the clocks were wrong.
- A wall clock that is behind delays the purge, which costs room.
- A *monotonic* clock that runs fast shortens every wait in proportion.
