# Two sound members of three elected nobody

**Found by** an independent test of the catalog.

**How it showed.** A member stopped cleanly and started. Its leader died while it caught up, and the shard stayed down.

**Cause.** A member that is behind a majority does not vote, and the dead leader's last reply still counted. Knowing that its disk was current ended the
wait only if too few members had replied.

**Fix.** Such a member stops rejoining once it has been with no leader for two election timeouts, for whatever reason. It has forgotten nothing, so
Raft's own rules are enough.

A member that has crashed, or one of five, cannot know that its disk is current, and still waits. To let it vote would be safe by
[the proof](../rejoin-term.md), but would break the rule that a member whose disk may be old catches up before it votes.

**Test.** `a_member_that_stopped_cleanly_votes_though_its_leader_dies_while_it_catches_up`.

**Topic:** In the catalog.
