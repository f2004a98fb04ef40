# The status was healthy though members could not reach their witnesses

**How it showed.** Independent tests of the catalog and of the keeper closed a storage node's port to catalog members. The status stayed healthy, and once another machine was
stopped, no write was confirmed. It was also healthy beside a standby keeper that reached no member.

**Cause.** A leader complained only once it could confirm nothing, and followers never dial a witness. A shard whose leader did not answer was left out of the changes under way.

**Fix.** For each report, every member dials those of its witnesses that the keeper reaches, and what it has not reached in six tries is a problem. A shard that does not say how it stands
is a problem, and a change under way. A keeper says so if it has not read the map for 10 s.

A check in the background would cost less where reports are many, but its word would be stale after each restart. Links between storage nodes, and from a standby keeper to them, are still not tried.

**Cost.** Up to 12 handshakes for each member and report, and 3 s more for a report that finds a broken link.

**Tests.** `p1_h_a_member_that_cannot_reach_a_witness_is_named` and `p1_h_a_standby_keeper_that_cannot_reach_the_catalog_is_named`.

**Topic:** In the keeper and storage.
