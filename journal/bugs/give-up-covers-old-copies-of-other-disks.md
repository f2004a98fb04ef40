# Giving up a dead node also gave up what other nodes' true disks had

**Status:** fixed.

**How it showed.** An independent test started three storage nodes on earlier copies of their disks. `apply --give-up` of a fourth
succeeded, which tells an operator that no other disk is needed.

**Cause.** A copy has its disk's id, so the keeper took those nodes for unchanged.

**Fix.** No disk is exchanged without a restart. So when an audit misses chunks, each node that has restarted since the audit
before counts as left out, until it is named or nothing is missing. A count of starts on each disk would be more exact, but misses
a snapshot of a running node.

**Cost.** After a power cut that also loses objects, every storage node must be named. The error gives that list.

**Test.** The end of `p1_b_giving_up_a_sound_node_does_not_cover_what_old_copies_of_other_disks_lack`.

**Topic:** In the clients and commands.
