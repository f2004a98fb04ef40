# A restore replaced whole shards unasked, and saved nothing of them

**Status:** fixed.

**How it showed.** An independent test of the operator's tools lost the root's disks and ran `catalog restore`. The other shard
went back to the backup, and there was no salvage.

**Cause.** Both "empty" and "nothing to salvage" meant only that no member had a cluster map. A salvage that failed was also
passed over if there was a backup.

**Fix.** Without a root, the other shards are salvaged under the backup's map and buckets. Any range of keys makes `catalog
restore` refuse, and a salvage that fails stops the restore.

**Cost.** A member that cannot be read to its end must be named with `--abandon`.

**Test.** `a_shard_that_outlives_the_root_is_not_replaced_unasked_and_is_saved_first`.

**Topic:** In the catalog.
