# A restore with a slow clock let a retry apply twice

**How it showed.** The machine that made and restored the backup was five minutes slow, and a retry
from before the backup replaced a later write.

**Cause.** The restore compared that machine's clock only with itself.

**Fix.** It asks every member for its clock, and refuses to run if one is over a minute ahead. It
refuses keys up to the latest of those clocks, and of the dates of the backup's records. If all
those machines are slow together, a key that was issued after the backup is still unknown to it. That now
matters only for a client whose keys do not [name their restore](bug-slow-gateway-refuses-writes-after-a-restore.md).

**Test.** `p3_a_a_machine_whose_clock_is_behind_the_members_restores_nothing`, which without the fix
printed "Ok(0)". The script passes.

**Attempt to break it.** Only a second reading of the change, which found no hole. The script is right
on the release program.

**Cost.** A member whose clock is far ahead stops a restore until it is put right.

**Still open.** Versions still rest on the clocks. After a restore with all of them an hour ahead, a second one with right clocks
gave a lower version, against promises 50 and 101. [The members that it fills are empty](where-the-documents-promise-less.md) (X2), and the storage
nodes stopped, so it has nothing else to go by.
[Its test](../testing/known-bugs/promises/second-restore-lowers-versions.py) is expected to fail.
