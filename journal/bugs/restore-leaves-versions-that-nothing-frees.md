# A restore left old versions that nothing would free

**Found by** an independent test of the operator's tools, in two ways.

**How it showed.** An object that had got its later version stayed after its delete, in a bucket that keeps no versions. And a bucket whose lock had been taken over from the salvage never freed its old versions.

**Cause.** The later record was marked as written while versions were kept, which the restored bucket never did. The settings that were made for the lock were not marked as leading the map, so the keeper gave the map no rule.

**Fix.** The first mark is cleared if the restored bucket has no versioning, and the second is set.

**Test.** `a_restore_leaves_no_version_that_nothing_would_free`.

**Topic:** In the catalog.
