# A tagged version had no grace under its earlier numbers

**Found by** an independent check of a record of clients' requests.

**How it showed.** An object was tagged, and replaced some time later. A read of its first number failed at once, and a paused download that had named a number in between lost its chunks.

**Cause.** Tagging gives a version a higher number. Its garbage note is filed under the last, and readers looked only under the one that they had.

**Fix.** A read that finds nothing, and each renewal, also looks at the name's next note, and takes it if that version has had the number. No record has changed.

**Cost.** One more read of the catalog for each renewal, and for each read of a version that is gone.

**What is left.** If the version came back because newer ones were removed, and one of those still has a note, that note hides it.

**Test.** `p4_d_a_replaced_version_is_read_and_renewed_by_each_number_that_it_has_had`.

**Topic:** In the catalog.
