# The cluster was healthy while two members could not reach each other

**How it showed.** The link between two followers was cut, and the status was healthy. The shard
stopped when its leader did.

**Cause.** A member counted as well if it had the leader's entries. Only its log said whom it could
not reach.

**Fix.** Its status names the members that do not answer its pings. If one of those is otherwise
well, and that lasts for two seconds, the report has a problem.

**Test.** `p1_h_two_followers_that_cannot_reach_each_other_are_reported`, which without the fix
printed "gave up waiting until member N has the flaw". The script says "the status is not healthy".

**Attempt to break it.** The script passed on the release program. A link was then cut in one
direction only, so that one follower could not dial the other, and the report named both. Members
whose syncs took up to 340 ms were not wrongly called unreachable.

**Cost.** One more probe of each member for a report, which takes two seconds longer while there is
such a flaw.

**Topic:** In the catalog.
