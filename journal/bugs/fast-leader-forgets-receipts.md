# A leader's fast clock let a retry apply twice

**How it showed.** With a monotonic clock that ran four times as fast, a receipt of 60 s was gone
after 16 s, and a repeated delete removed a later object.

**Cause.** Only the leader timed the ticks of the shard's clock.

**Fix.** Each pong carries its sender's clock. The leader ticks only while a majority's clocks have
advanced as far as its ticks have, give or take `clock_period` and twice `election_timeout`. That
covers every wait at once. A member that is alone has no other clock to ask.

**Test.** `p3_b_a_leader_whose_clock_is_fast_does_not_hurry_the_shards`, which without the fix
printed "18s have passed". The script passes.

**Attempt to break it.** With receipts of 30 s, two members of five ran twice as fast, and one of
them led. So did one of three, through 112 terms. The receipt went after 29.8 and 32 s. With clocks
three and ten times as fast, beside restarts and pauses, the fast member soon lost the lead, and the
receipt lasted over 31 s.

**Cost.** The shard's clock runs no faster than a majority's.

**Topic:** In the catalog.
