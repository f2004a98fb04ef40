# A member that was too full to answer counted as having room

**How it showed.** One member filled up and fell silent. Puts went on until a second had done the
same, and the shard was down.

**Cause.** The leader counted the members that said that they were full.

**Fix.** Once any member is full, it counts those that say that they have room, and refuses new
objects unless they are a majority.

**Test.** `p1_e_a_member_that_is_silent_does_not_count_as_having_room`, which without the fix
printed "gave up waiting until a put is refused". The script passes. The simulator required that
most disks had been full before a shard was. It now requires that one had, and that most members had
been full or did not answer the leader.

**Attempt to break it.** Another program filled one member's disk at a stroke, and puts then went
on, through restarts of the leader, until a second member was short of room. Puts were refused
before that disk was full, and a delete worked. Once the first member had room, puts were taken
again. A tenth of the 33,075 saved names were looked up, and all were there.

**Cost.** A shard of three with one member down and another nearly full takes no new objects.

**Topic:** In the catalog.
