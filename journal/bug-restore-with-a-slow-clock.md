# A restore with a slow clock let a retry apply twice

**How it showed.** The machine that made and restored the backup was five minutes slow, and a retry
from before the backup replaced a later write.

**Cause.** The restore compared that machine's clock only with itself.

**Fix.** It asks every member for its clock, and refuses to run if one is over a minute ahead. It
refuses keys up to the latest of those clocks, and of the dates of the backup's records. If all
those machines are slow together, a key that was issued after the backup is still unknown to it.

**Test.** `p3_a_a_machine_whose_clock_is_behind_the_members_restores_nothing`, which without the fix
printed "Ok(0)". The script passes.

**Attempt to break it.** Only a second reading of the change, which found no hole. The script is right
on the release program.

**Cost.** A member whose clock is far ahead stops a restore until it is put right.
