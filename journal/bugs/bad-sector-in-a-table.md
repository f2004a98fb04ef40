# One bad sector stopped every start, or kept a node failing

**How it showed.** An independent test of the storage node made a sector of a segment's table unreadable. A delete of one of its chunks then failed each second, and the node was failing until it restarted.
If a power cut had come just after such a delete, no start succeeded. And a damaged record's blocks were never freed if its segment had a summary.

**Cause.** To mark an entry writes four bytes, for which the kernel must read their page. A start repeats the last deletion, and failed with it. A summary lists the slots that are live, and a damaged record cannot say which were its own.

**Fix.** A deletion leaves out the entries that cannot be read, pins the segment, and counts it in `unreadable_files`. Their slots stay taken, in case the sector recovers. A start whose deletion fails reads the segment
in place of its summary. The deletion of a damaged record discards the summary. To write the whole page anew would mend the sector, but after a passing error it would destroy sound entries.

**Cost.** The next start reads such a segment whole.

**Tests.** `a_bad_sector_in_a_table_fails_no_deletion`, `a_bad_sector_under_the_last_deletion_stops_no_start` and `a_damaged_record_s_blocks_are_freed_by_the_next_start`.

**Topic:** In the keeper and storage.
