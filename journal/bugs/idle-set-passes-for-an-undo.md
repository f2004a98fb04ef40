# A set that changed nothing passed for an undo

**Found by** an independent test of the clients.

**How it showed.** After an undo, a new master, and a `set` of an attribute that it had already, the repeated undo replaced the new master. After such a `set` and then damage, a first undo refused.

**Cause.** Every version that a set made with no change got `restored_from`, by which clients know the work of an undo.

**Fix.** Only a set of a kept version gives it. A set of the current one passes on what that had. Versions that are stored already keep their marks.

**Test.** `o_137_a_set_that_changes_nothing_does_not_pass_for_an_undo`.

**Topic:** In the catalog.
