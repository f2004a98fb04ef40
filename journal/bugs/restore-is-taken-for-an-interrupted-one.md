# A restore did nothing after an interrupted one, and succeeded

**Status:** fixed.

**How it showed.** An independent test of the operator's tools killed a restore after its load, used the cluster, and later
restored a newer backup from the same path.

**Cause.** `recovery.json` outlasted the load, and knew its backup only by its path.

**Fix.** The record is removed as soon as the load ends, and has the backup's checksum. One that is left is gone on with only if
no member has a map of its generation. A recovery that replaces an unfinished one keeps that one's salvage.

**Cost.** To repeat a command that was killed after its load makes a second recovery.

**Test.** `a_restore_is_not_taken_for_the_rest_of_one_whose_file_had_the_same_path`.

**Topic:** In the catalog.
