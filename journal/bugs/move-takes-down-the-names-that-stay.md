# A move to a shard that was cut off took down the names that stayed

**Found by** an independent test of the catalog.

**How it showed.** The destination was cut off just after the source had given up half of a range. The other half was served by nobody until it returned.

**Cause.** The release gives the half that stays a new epoch, and the map got that only after the destination had taken its half.

**Fix.** A release cannot be undone, so the map may say what follows from it. A mover whose destination does not answer now changes the map first. The keeper, or a
caller that the destination refuses, activates the range later.

**Cost.** The names that stay still wait for the mover's timeout of 8 s, and for a keeper.

**Test.** `the_names_that_stay_are_served_though_the_destination_is_lost_after_the_release`.

**Topic:** In the catalog.
