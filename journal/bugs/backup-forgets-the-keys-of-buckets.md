# A backup forgot the keys that made and deleted buckets

**Status:** fixed.

**How it showed.** An independent test repeated a keyed `DeleteBucket` after a restore, which deleted a later bucket.

**Cause.** Only a salvage copied those receipts.

**Fix.** A backup copies them too, before the buckets.

**Cost.** A row for each such request within `retention`.

**Test.** `a_backup_remembers_the_key_that_deleted_a_bucket`.

**Topic:** In the catalog.
