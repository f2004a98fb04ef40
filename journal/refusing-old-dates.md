# Late retries are refused by spans of dates

An idempotency key that a client library made, and every upload, carries a *date* from a gateway's
wall clock. Once the catalog has *purged*, or removed, the stored result of a write, it must refuse
that date for ever, or a late retry would be applied again. Each range of keys therefore keeps up to
eight spans of refused dates, where it used to refuse everything before one date.

**Status:** decided in the second version, and still in force. It came with [the logical
clock](logical-clock.md), and replaces the *horizon* of [the first design](receipts.md).

## The problem

A range kept only the latest date that it had purged, its horizon, and refused all dates before it.
So if the clocks were ever ahead, one purged date from the future blocked every write until that
time came.

## The options

| Option | Verdict |
|---|---|
| Purge only when the wall clocks of both the keeper and the shard's leader call the date old | Built. Three clocks must then be wrong, though not at once, and `keelhaul serve` has only one. |
| Let the horizon advance no faster than twice the logical clock | It needs a first value, from a clock that may be wrong. After the cluster had been stopped for long, old results would pile up for as long again. |
| **Refuse spans of dates** | Built too. Dates from the future get a span of their own, and the true time stays in the gap below it, where writes are accepted. |

## Keeping the spans few

Refusing a date also refuses the two minutes before it, so the dates of a busy range run together
into one span.

When there would be more than eight spans, two neighbours are joined, which refuses the dates in the
gap between them as well. That must not be the gap in which the true time lies. Our first thought
was to close the smallest gap. But an old range would then keep its largest gaps for ever, however
long ago they were, and would close any new gap at once, including the one that holds the true time.
So it closes the gap that is smallest in proportion to how long ago it ended.

## What is left

- Dates from the future are still refused when they really come, so gateways
  [skip them](skipping-dates.md).
- A wall clock that is behind delays the purge, which costs room.

**Topic:** The catalog. With one cut-off date, a clock that was ahead blocked every write.
