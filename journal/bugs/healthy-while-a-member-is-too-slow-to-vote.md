# The cluster was healthy while a member was too slow to vote

**How it showed.** One follower's syncs took 800 ms, and the status was healthy. When another member
died, no leader lasted.

**Cause.** The report gave a member two seconds to catch up, and an election gives it about
`election_timeout`.

**Fix.** A member whose last two syncs each took over three quarters of `election_timeout` says so,
and that is [a flaw](healthy-while-two-members-cannot-meet.md) in the report.

At first two members that were each just fast enough could still elect nobody, since the candidate's
sync and the voter's had to fit in one timeout. A candidate's time now begins after its own sync
(`p1_h_members_that_are_not_reported_as_slow_can_elect_a_leader`).

**Test.** `p1_h_a_member_that_is_too_slow_to_vote_is_reported`, which without the fix printed "gave
up waiting until member 0 has the flaw". The script says "the status is not healthy".

**Attempt to break it.** The script passed on the release program. But with both followers' syncs at
290 or 340 ms the status was healthy, and no leader was elected after the first one died. That was
mended: with syncs of 230, 290 and 340 ms, reads now succeed within two seconds of the leader's
death, and at 450 ms the report names the member.

**Cost.** None.

**Topic:** In the catalog.
