# Gateways skip the refused dates that are still to come

After clocks have been ahead, the catalog [refuses some dates](refusing-old-dates.md) that are still
in the future. The keeper now lists those in the cluster map, and while a gateway's wall clock is
among them, it dates keys and uploads just after them. The catalog's rules and the clients are
unchanged, so the promise that no retry is applied twice rests on exactly what it did before.

**Status:** decided in the second version, and still in force.

## The problem

We knew that writes would be refused when such dates really came, and had stated it as a limit. When
the simulator ran into it, we stopped the simulator from setting a keeper's clock ahead. That was
wrong twice over. It took the fault out of half of all histories, and so out of the checks of
safety too. And the limit was not what we had stated, as a second reader showed:

- The clocks need not be wrong together. A receipt with a future date waits in the catalog until the
  keeper's and the leader's clocks are ahead as well.
- A purged date takes the two minutes before it along, so the refusals could begin at once.

With every round's clocks wrong and a `retry_window` of 5 s, the reader had 4 of 100 histories fail:
a new write got `KeyExpired` when every clock was right again.

The catalog cannot solve this alone. An old key from the wrong time and a new key from the true time
have the same date, and the old key's receipt is gone. So either future dates are never purged, or
new keys must get other dates.

## The options

| Option | Verdict |
|---|---|
| The shard's leader refuses dates that are far ahead of its own clock | It does nothing when the clocks are wrong together, which in `keelhaul serve` they always are. And one leader whose clock is behind would then stop all writes, which today it does not. |
| Purge no faster than the logical clock runs | A cluster that has been stopped looks just like clocks that have jumped ahead. Every stop would keep receipts for longer, for the sake of a rare fault. |
| A client whose key is refused before any attempt is in doubt makes a new one, with a date that the refusal gives | It is safe, but each of the clients needs it. It cannot help a key that the application holds, nor uploads, which gateways date and the catalog refuses in the same way. |
| Take all dates from one clock in the root shard, which never goes back | The cleanest in principle: one horizon would do in place of the spans. But one wrong clock would leave dates ahead for ever, and the sweep, repair and the restore all compare dates with wall clocks. |
| **Gateways skip the refused dates** | Chosen. It does nothing while clocks have been right, but for a read of each range's guard every ten seconds. It ends by itself when the dates have passed. |

Only the last was built. Clients follow by a mechanism that was there: a gateway whose dates jump
has its clients connect again.

## Which date to give

Our first thought was the wall clock plus the length of the span. But a span can run into the one
that holds all of the past, and is then years long. A date that stands still just after the span
does not work either, since clients count on from what they were told. So dates count on from the
span's end, and go back there every ten minutes. A date may be given twice, because it cannot be
purged until wall clocks have passed it. All gateways give the same date, with nothing to remember.

## What it did

The simulator sets keepers' clocks ahead again, and excuses nothing. With every round's clocks wrong
and a `retry_window` of 5 s, on seeds 0 to 549:

| | Histories that failed |
|---|---|
| With the keeper listing no dates | 2, both with `KeyExpired` in the calm |
| As built | 0 |

That is weak evidence, since the failure is rare there, and the two runs' histories diverge. So
`p3_g_writes_go_on_when_the_dates_of_clocks_that_were_ahead_really_come` stages it on real processes.
With gateways that skip nothing, its writes are refused for 100 s, and it fails.

## What is left

Gateways learn of the dates from a keeper whose clock is right. If the true time is already among
them, writes are refused until then, which is about 15 seconds after there is such a keeper. [The
guarantees](../docs/spec/guarantees.md#p3-at-most-once-with-the-original-result) have the details.

**Topic:** The catalog. After clocks had been ahead, writes were refused when that time really came.
