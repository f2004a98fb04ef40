# A shard of three was down with one member dead and one restarted

**Status:** fixed. The pledges described here have been replaced by [the leap](../bare-majority-leaps.md).

**How it showed.** With one member dead, a clean restart of another stopped the shard, and so did
one failed sync.

**Cause.** Every run of a member assumed that its disk might be an old copy, and waited for both of
the others.

**Fix.** A member that knows its disk to be current waits for only two election timeouts. It knows
that if its last run was in the same process and the log still has every write. It also knows it if
it redeems a *pledge*: a random number that it left in its log and in one other member's memory when
it stopped, and that this member gives back once, unless a later run has been heard of. After a
*crash* it must still wait. The disk of a crashed machine is, bit for bit, what an earlier copy of
it would be had the later writes gone to the dead member.

**Test.** `p1_f_three_with_one_dead_ride_out_a_failed_sync`, which without the fix printed "gave up
waiting until a write is saved", and
`p1_f_three_with_one_dead_take_a_clean_restart_but_not_the_same_disk_twice`. The script passes.

**Attempt to break it.** In 14 rounds, members came back from old copies of their disks, while the
member with the newest writes was paused, dead or restarted. No write was lost, and the old pair never
took one. The script is right on the release program.

**Cost.** A clean stop and the next start each make one request of another member, and wait a second
for one that hangs.

The wait after a crash has [an entry of its own](three-down-after-one-crash.md).

**Topic:** In the catalog.
