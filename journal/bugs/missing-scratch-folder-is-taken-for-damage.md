# A missing empty folder made members drop their data

**Found by** an independent test of the catalog.

**How it showed.** After `scratch/` had been removed, a move made two leaders in turn set their stores aside.

**Cause.** Only a start made the folder, and any missing file is damage to RocksDB's caller.

**Fix.** It is made at each use. A clean-up that takes a file while it is in use can still cost one member a refill.

**Test.** `a_member_is_refilled_by_those_whose_scratch_folders_were_removed`.

**Topic:** In the catalog.
