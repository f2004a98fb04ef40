# A restore with a slow clock let a retry apply twice

**How it showed.** The machine that made and restored the backup was five minutes slow, and a retry
from before the backup replaced a later write.

**Cause.** The restore compared that machine's clock only with itself.

**Fix.** It asks every member for its clock, and refuses to run if one is over a minute ahead. It
refuses keys up to the latest of those clocks, and of the dates of the backup's records. If all
those machines are slow together, a key that was issued after the backup is still unknown to it. That now
matters only for a client whose keys do not [name their restore](slow-gateway-refuses-writes-after-a-restore.md).

**Test.** `p3_a_a_machine_whose_clock_is_behind_the_members_restores_nothing`, which without the fix
printed "Ok(0)". The script passes.

**Attempt to break it.** Only a second reading of the change, which found no hole. The script is right
on the release program.

**Cost.** A member whose clock is far ahead stops a restore until it is put right.

**Still open.** Versions still rest on the clocks. After a restore with all of them an hour ahead, a second one with right clocks
gave a lower version, against promises 50 and 101. [The members that it fills are empty](../where-the-documents-promise-less.md) (X2), and the storage
nodes stopped, so it has nothing else to go by.
Its test is expected to fail.

**An attempt, which was not kept.** The storage nodes' disks do outlive a restore, so each saved the origin of every restore. A restored
catalog served only once most of them had its origin and none knew of a higher one. Otherwise the status asked for another restore, above
a number that it gave. The second restore was then held, and a third and a fourth gave rising versions. But someone else showed that:

- A restore with two storage nodes of three dead, or read-only, served no reads until nodes were added. It does today. That cannot be
  avoided, since only a majority can show that no higher restore has served.
- Going back to the folders of an earlier restore that had not been accepted served nobody, with right clocks. That could perhaps be mended.
- Versions still fell once the nodes that knew had been drained, as the status advised.

So it broke recoveries from a disaster in which every clock is right, to narrow a bug that needs wrong clocks and two restores.

**Topic:** In the catalog.
