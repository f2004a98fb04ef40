# A gateway that missed a restore confirmed puts into a bucket that was gone

**How it showed.** A gateway was paused during a restore. It then denied a saved object, and
confirmed a put that no other gateway could find.

**Cause.** It trusted a cached bucket id for ever, since a deleted bucket leaves closures in the
ranges. A restore leaves none.

**Fix.** The cluster map has an `origin`, which each restore changes. A cached id counts only under
the origin at which it was looked up, and a call that uses an id then refuses the
routes of any other. The guards refuse routes from before the restore, so a request that is under
way cannot cross it either.

At first the delete of a bucket could still cross a restore, and close the restored bucket for good
(`a_delete_of_a_bucket_that_slept_through_a_restore_closes_nothing`).

**Test.** `p4_h_a_gateway_that_missed_a_restore_uses_no_bucket_id_from_before_it`, which without the
fix printed "Ok(None)". The script passes.

**Attempt to break it.** A second reading found the delete that is described above. A gateway with
uploads and a waiting get under way then slept through two restores, beside a keeper and a storage
node, and through a return to the old folders. It confirmed nothing that was lost, and took no old
version or upload. But the same cached id outlived the override, which changes no `origin`: the lost
bucket's id was issued again, and the gateway read and overwrote another tenant's object. That was
[mended later](lost-bucket-passes-to-another-tenant.md).

**Cost.** A request that meets the restore gets `Unavailable`, and is retried. Each request copies
its bucket's name once more.

**Topic:** In the catalog.
