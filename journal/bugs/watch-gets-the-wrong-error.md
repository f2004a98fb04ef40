# A watch from the start expired, and one from before a restore was invalid

**Status:** fixed.

**How it showed.** An independent test of feeds with a short retention saw `CursorExpired` for watches that had no cursor. Another
got `Invalid` after a restore, for a bucket that was newer than the backup and had been made again.

**Cause.** The feed's start was read before its entries, and could be trimmed in between. A cursor's checksum covers its bucket's
id, which the new bucket did not have.

**Fix.** A first page from the start moves up to the oldest entry, and reads again. A cursor has the cluster's origin.

**Cost.** None.

**Test.** `a_restored_destination_is_vouched_for_only_once_its_copies_have_been_read`, and
`a_reader_from_the_start_begins_with_what_is_kept_when_it_reads`.

**Topic:** In the catalog.
