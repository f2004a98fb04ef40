# One paused storage node shut new callers out of a shard

**Found by** CI, which it made refuse a whole batch of work. An independent reading of the tests traced it.

**How it showed.** `p1_h_the_collector_proves_nothing_by_a_write_that_is_unconfirmed` failed in 17 runs of 140: a new client's first call got no answer.
On a real cluster, late in a rolling restart, a gateway took 3.3 s to start, against 0.06.

**Cause.** A leader serves a new connection only after an echo on an anchor, and took its anchors only when it opened. A witness that
connected later, or restarted, never became one. So all could hang on one paused node, until its link counted as dead.

**Fix.** An echo carries the list of connections that were up when it left, and makes anchors of them when it returns. The leader sends
one as soon as a link is up and is no anchor. This is safe since the return shows that no snapshot had been put back when the echo left:
if one is put back later, those connections die with it. A first patch compared instants, and waited for a note or a caller to cause a
round trip. The list needs no clock, and leaves no such wait.

**Cost.** One echo for each new link.

**Test.** `a_witness_that_has_restarted_lets_new_callers_in_while_the_others_are_paused`. It and the unchanged test above passed 100 runs
of 100, at a load of up to 240 on 32 cores.

**Topic:** In the catalog.
