# A tagged version had no grace under its earlier numbers

**Found by** an independent check of a record of clients' requests.

**How it showed.** An object was tagged, and replaced some time later. A read of its first number failed at once, and a paused download that had named a number in between lost its chunks.

**Cause.** Tagging gives a version a higher number. Its garbage note is filed under the last, and readers looked only under the one that they had.

**Fix.** A read that finds nothing, and each renewal, also looks at the name's next notes, and takes the one whose version has had the number. An independent test showed that to look at only one
fails if the version came back because a newer one was removed. No record has changed.

**Cost.** One or two more reads of the catalog for each renewal, and for each read of a version that is gone.

**What is left.** If the version came back because newer ones were removed, and over 31 of those still have notes, they hide it.

**Tests.** `p4_d_a_replaced_version_is_read_and_renewed_by_each_number_that_it_has_had` and `p4_d_the_note_of_a_removed_version_hides_none_that_came_back`.

**Topic:** In the catalog.
