# A mirror disowned its copies after two recoveries of its destination

**Found by** an independent test of the mirror.

**How it showed.** With no run between the recoveries, each changed name failed with "someone else has written".

**Cause.** A copy's mark names its id, and a recovery's origin stands in for that. A bucket that keeps versions keeps the first origin as the id, which the place had never seen.

**Fix.** Each restore adds the origin that it ends to every place.

**Cost.** Nine bytes in a place for each of the last 16 recoveries.

**Test.** `a_copy_is_known_after_recoveries_that_no_mirror_has_seen`.

**Topic:** In the clients and commands.
