# When `retention` trusted clocks

**Replaced** by [the logical clock](logical-clock.md), which mended the fault that this entry records.

The result of a write was dated by a gateway's wall clock, and removed after `retention` by the keeper's. If the gateway's clock was far behind, the result went
early, and a write with an application's own idempotency key could be applied twice.
[The audit](../docs/testing/audit.md#a-run-that-failed-wrong-clocks-shortened-retention) has the command that showed it.

## How we came to know

A run with `retention` at 20 s had 115 violations. We put them down to resends that came later than that, which is allowed, and replaced the run with two that passed. A second reader saw that neither
asked whether such a key lasts *until* then. So we held the resends to 15 s, and the same seed failed in its first minute: two deletes were applied again, after 7 and 15 s.

Both had been committed while a gateway's clock was wrong. The gateway stamps a result, and the keeper purges it by its own clock. Without wrong clocks, the same load passed 38 faults.

## What we had wrong

- We took an explanation that fitted one history for a reason to drop the combination. It was the only one in which a skew of minutes is larger than `retention`, so no other run could find this.
- We had written the limit down, and thought that enough, since by default it takes clocks that are hours apart. But a machine that starts in 1970 has such a clock. A library's key is *refused* when it goes early. This one is applied.

## The options

Neither had been built when this was written.

| | |
|---|---|
| Stamp a result no earlier than a time that its range has seen | It would mend a gateway that is behind, but not a keeper that is ahead. |
| Count `retention` in the range's *ticks*, a count that keepers advanced, as [`grace` and abandonment](creep.md) are | It needs no wall clock. Results must then carry a tick, also through a move, and a range that holds them must keep ticking. This is the one to build. |
