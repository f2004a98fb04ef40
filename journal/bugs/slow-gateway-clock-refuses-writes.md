# One gateway's slow clock made new writes fail

**Status:** fixed.

**How it showed.** An independent test of the admitted limits put one gateway behind by more than `retry_window`. Its clients' new keys were too old.

**Cause.** Clients date their keys by their gateway, which had only its own clock.

**Fix.** Storage nodes tell the time when a gateway renews its lease, and when it starts. It gives no date that is over a second before
the earliest of half of them. The root's leader was not used, since one fast clock would then mislead every gateway.

**Cost.** A gateway's start waits up to 0.4 s for storage nodes. `modified_ms` is still by its own clock.

**Test.** `o_2_a_gateway_whose_clock_is_behind_gives_no_old_dates`.

**Topic:** In gateways and the S3 front.
