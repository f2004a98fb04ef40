# A mirror's place holds up public reads while nothing can be confirmed

**Found by** an independent test of the fixes in the catalog.

**How it showed.** Two of a destination's three storage nodes were paused beside a running mirror. Public reads of its bucket hung, and signed ones worked.

**Cause.** A mirror saves its place in the bucket's settings every two seconds, and [no client reads a row that is unconfirmed](version-that-was-read-vanishes.md).

**Fix.** A front asks for the settings without the places and the revision, which is all that such a save changes. That read does not wait for the settings' row. It waits for
a key that never has a value, which every other change deletes in its commit. So no change that the front acts on is seen before it is confirmed, and no record has changed.

**Not taken.** Rows of their own for places, which backups and salvages would have to carry. Or to show the whole row early, with a revision that a rollback could issue twice.

**Cost.** A request has a new field, which an older gateway ignores. A read of all the settings, as by `bucket show`, still waits. While gateways of the build before still run,
a front can see their changes before those are confirmed. With over half of the storage nodes silent, [all reads stop after 90 s](island-with-the-root-serves-reads.md) as before.

**Tests.** `p4_b_a_mirrors_unconfirmed_place_hides_no_other_setting`, `p4_b_a_read_shows_no_unconfirmed_setting` and `test_a_mirror_that_cannot_save_its_place_holds_up_no_public_read`.

**Topic:** In the catalog.
