# One member's bad sector stopped the shard's clock

**How it showed.** The member failed and rejoined twice a second. Nothing was purged and no log was
trimmed, so the sound members' disks filled.

**Cause.** Each rejoin ends a term, and each new leader waited a whole period before its first tick.

**Fix.** A leader counts the period from when it applied the last tick, in whatever term. A member
that keeps failing waits twice as long each time, up to five seconds. A read of the log that fails
in two runs counts as a bad sector, as one of the store did.

**Test.** `p2_f_a_member_that_keeps_restarting_does_not_stop_the_clock`, which without the fix
printed "gave up waiting until the clock ticks". The script passes.

**Attempt to break it.** In a shard of five under load, one member had a bad sector while another
was killed 63 times in 45 s. Records were purged throughout the 140 terms, no saved name was
missing, and the cluster ended healthy.

**Cost.** A member may come back up to five seconds after its disk does.

**Topic:** In the catalog.
