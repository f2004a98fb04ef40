# A recovery's plan said that a new shard may lack confirmed writes

**How it showed.** A shard had just been added, and no keeper had given it witnesses.

**Cause.** The plan cleared a copy only if enough of its witnesses had brought notes, and this one had no list.

**Fix.** A shard confirms nothing until it has witnesses. But a copy with none may be an old copy of a shard
that has since got some, and any nodes may be those. So it is cleared if every storage node answers, and none has
a later note. A shard that an older program wrote is still doubted: it has confirmed writes with no notes.

**Test.** `a_plan_has_no_doubt_of_a_shard_that_has_yet_to_get_witnesses`, and a unit test of the three cases.

**Topic:** In the catalog.
