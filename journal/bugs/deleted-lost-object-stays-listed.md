# A lost object stayed listed after it was deleted

**Found by** the audit's rig, after a restore.

**How it showed.** An object that had had a `set` was rightly listed as lost, and was deleted. It stayed listed, so the cluster was unhealthy until `resume-collection`, which the runbook has follow health.

**Cause.** The audit had begun to count shared layouts, so as not to miss a version that an undo moves. Such a layout lasts as long as the garbage notes of its versions, and those stay while collection is held.

**Fix.** The audit still scans them, but calls a missing chunk lost only if a version or an upload names it. It reads the current and the kept versions twice for that, in case of an undo.

**Cost.** None.

**Test.** `p1_h_a_lost_object_that_shared_its_bytes_is_not_listed_once_it_is_deleted`.

**Topic:** In the keeper and storage.
