# Collection that was held still deleted what an undo needed

**Status:** fixed.

**How it showed.** An independent test of the operator's tools restored a backup, overwrote one object and deleted another, and
undid the restore with its salvage. Both had a record and no bytes.

**Cause.** Only orphans were spared, and not replaced versions.

**Fix.** The collector makes no pass while collection is held. To spare only chunks of earlier generations was considered: but a
`set` carries old chunks into a new version, and a chunk's only date is a gateway's wall clock's.

**Cost.** No space is freed until `resume-collection`.

**Test.** `what_is_overwritten_or_deleted_after_a_restore_is_back_when_that_is_undone`.

**Topic:** In the keeper and storage.
