# Under steady load a refill never ended

**How it showed.** A member copied a store again and again, and each time the logs had been trimmed
past the copy.

**Cause.** The leader trimmed to its limit whoever was copying.

**Fix.** The limit applies only to members that do not answer. For one that does, the log is kept
until it is sixteen times as large as the store, or takes half of the free room.

The limit applies again while another member that has caught up is full.

**Test.** `p1_b_the_log_is_kept_for_a_member_that_is_copying_a_store`, which without the fix printed
"left: 2". The script passes. The older test of a long absence now first waits until the member is
missed. `p1_b_the_log_is_not_kept_at_the_cost_of_a_member_that_is_full` guards the rule about a full
member, and without it printed "gave up waiting until the log is trimmed".

**Attempt to break it.** A second reading found that only the leader's own room limited the log,
which led to the rule about a full member. Two members of five were then emptied at once under load,
and one of them and the leader were each paused for 2.5 s during the copies. Both caught up with one
copy, in 26 s, and nothing was missing.

**Cost.** The logs can grow further during a refill.

**Topic:** In the catalog.
