# A delayed change of settings locked a later bucket of the name

**Status:** fixed.

**How it showed.** An independent test of the core paused a gateway during `bucket set --lock`, and deleted and remade the bucket.
The new bucket got the lock.

**Cause.** A delete raised the settings' revision only if the bucket had ever had any, so revision 0 fitted its successor.

**Fix.** A delete always raises it.

**Cost.** One small record for each name that a deleted bucket has had.

**Test.** `o_120_a_first_change_of_settings_does_not_fit_a_later_bucket_of_the_name`.

**Topic:** In the catalog.
