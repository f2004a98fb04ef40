# Two full members still took a shard down

**Found by** filling the disks of two members of three.

**How it showed.** 13,736 to 20,455 puts were saved in 30 s with no room, until the two could write nothing.

**Cause.** A member whose disk is full begins a new run every few seconds, and each says that it has room until it has measured.

**Fix.** Only a member that has caught up counts as having room. So beside one full member, a shard of three refuses new objects while another restarts,
as it does while that one is down.

**Test.** `p1_e_a_member_that_has_not_caught_up_does_not_count_as_having_room`. The simulator's check that a shard is full only with cause now also
accepts a member whose last pong said that it was behind.

**Topic:** In the catalog.
