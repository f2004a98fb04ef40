# Members' fast clocks ended `grace` and other waits early

**Status:** fixed.

**How it showed.** An independent test of the admitted limits ran every member's monotonic clock four times as fast. Waits of 120 s ended after 44.

**Cause.** The shard's clock was checked only against other members' monotonic clocks.

**Fix.** A tick also waits until the leader's wall clock has moved by a period, in either direction. That covers every wait, with no new date in any record.

**Cost.** A leader whose wall clock runs slowly, or stands still, makes the waits longer.

**Test.** `p3_b_the_shards_clock_keeps_to_the_wall_clock_if_every_members_own_is_fast`.

**Topic:** In the catalog.
