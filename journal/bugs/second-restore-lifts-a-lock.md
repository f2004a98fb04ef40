# A second restore lifted locks and retentions

**Status:** fixed.

**How it showed.** An independent test restored a file that lacked a locked bucket, and then the right one.

**Cause.** Only the last salvage was heeded, and that lacked the bucket too.

**Fix.** A restore heeds every salvage in the cluster's folder from the backup's generation on.

**Cost.** Each of those is read, and one that is damaged must be moved away.

**Test.** `a_lock_outlasts_the_restore_of_a_file_that_lacks_its_bucket`.

**Topic:** In the catalog.
