# The status was healthy while a leader's disk hung

**Status:** fixed.

**Found by** an independent test of the catalog.

**How it showed.** For 40 s and more there was no problem. One other machine was stopped, and puts timed out.

**Cause.** A leader commits without its own disk, so it is never behind, and a member called itself slow only for syncs that had ended.

**Fix.** The age of the sync that is under way counts too. The shard's clock writes every second, so an idle leader notices as well.

**Cost.** None. A leader whose sync has lasted a whole election timeout also fails its trials, but those are held only while its callers wait.

**Test.** `p1_h_a_leader_whose_sync_never_ends_is_reported`.

**Topic:** In the catalog.
