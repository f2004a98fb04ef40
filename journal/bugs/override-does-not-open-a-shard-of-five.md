# The override did not open a shard of five with one disk left

**Found by** an independent test of the operator's tools.

**How it showed.** Four disks of five were lost, and the file was made for one empty member and the survivor. Nobody was elected. In a shard of three, the file
did nothing at the survivor.

**Cause.** An empty member votes only once it has been overridden itself, and five need three votes.

**Fix.** An overridden member says so in its requests, with the best log that it has heard of. An empty member that waits for an operator takes that as its own
override, once it has heard of that log too. Without that condition, three empty members could elect one of themselves. So an override that has found no log is not shared.

**Cost.** One more field between members.

**Test.** `one_override_opens_a_shard_that_has_one_disk_left`.

**Topic:** In the catalog.
