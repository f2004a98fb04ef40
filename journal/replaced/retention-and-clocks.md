# The results of writes were removed by wall clocks

The stored result of a write was dated by a gateway's wall clock, and removed after the setting
`retention` by the keeper's. If the gateway's clock was far behind, the result went early, and a
write with an application's own idempotency key could be applied twice. We knew that, and had
recorded it as a limit.

**Status:** decided in the first version. **Replaced** by [the logical clock](../logical-clock.md),
which mended the fault. [The
audit](../runs/audits.md#a-run-that-failed-wrong-clocks-shortened-retention) has the command
that showed it.

## How we came to know

A run with `retention` at 20 s had 115 violations. We put them down to resends that came later than
that, which is allowed, and replaced the run with two that passed. A second reader saw that neither
tested whether a result lasts *until* `retention` has passed. So we kept the resends within 15 s,
and the same seed failed in its first minute: two deletes were applied again, after 7 and 15 s.

Both had been committed while a gateway's clock was wrong. The gateway stamps a result, and the
keeper purges it by its own clock. Without wrong clocks, the same load passed 38 faults.

## What we had wrong

- An explanation fitted one run, and we took that for a reason to stop running those settings. They
  were the only ones in which a skew of minutes is larger than `retention`, so no other run could
  find this.
- We had written the limit down, and thought that enough, since by default it takes clocks that are
  hours apart. But a machine that starts in 1970 has such a clock. A retry with a key that a library
  made is *refused* if its result went early. One with an application's key is applied again.

## The options

Neither had been built when this was written.

| Option | Verdict |
|---|---|
| Stamp a result no earlier than a time that its range has seen | It would mend a gateway that is behind, but not a keeper that is ahead. |
| Count `retention` in the range's *ticks*, a count that keepers advanced, as [the keeper's other waits](waits-survive-restarts.md) were | It needs no wall clock. Results must then carry a tick, also through a move, and a range that holds them must keep ticking. We meant to build this one. |
