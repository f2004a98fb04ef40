# Two bad disks of five lost writes

**How it showed.** With an old disk and an empty one, or two flipped bits and a power cut, 100 of
100 saved objects were lost, and the status was healthy.

**Cause.** Damage [turned a disk into an old copy](serve-loses-the-end-of-its-log.md), and an
empty member counted as a witness for an old one.

**Fix.** A member that has lost its disk is a witness only once all members have replied. An old
member then hears the three that are sound. Two *old* disks remain outside the promises, and no fix
is possible while five may start with one down. The four members that run then hold, bit for bit,
what they would hold had the lost writes never been made and the fifth been dead, and in that case
they must serve.

At first the oldest of those replies could still be dropped, and with it the only sound witness
(`p1_b_an_old_disk_beside_an_empty_one_forgets_no_witness`).

**Test.** `p1_b_five_survive_an_old_disk_and_an_empty_one`, which without the fix printed "catalog-3
answers", and `p1_a_damage_ahead_of_a_whole_write_is_not_taken_for_a_torn_write`. The script passes.
Two older tests now expect "2 more" members where a shard of five has an empty disk. The simulator's
ending in which one member stays down brings that member back if another's disk is empty and the
shard waits, and then requires recovery as before.

**Attempt to break it.** The script passed on the release program, but an old disk beside an empty
one still lost 20 of 20 objects, if the only member with the writes answered the old one and then
died: its reply was counted, and then dropped as stale. That was mended, and the same steps now lose
nothing. The changed tests were read. The two still require silence and change only its reason, and
the simulator's ending gives way only where the documents now say that the shard waits.

**Cost.** A shard of five with one member down and one empty disk cannot take a restart of a third
until the empty one has caught up.

**Still open.** Two old disks are [a known issue](../../README.md#known-issues). `testing/known-bugs/promises/two-old-disks-lose-saved-writes.py`
printed `4 of 10 saved objects are said not to exist`, and with the third member back, lost none.

**Topic:** In the catalog.
