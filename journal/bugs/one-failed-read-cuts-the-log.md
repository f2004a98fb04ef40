# One failed read made a member cut off its log

**How it showed.** One `pread` failed while the log was opened, and `keelhaul serve` lost 1,843 of
2,000 saved objects.

**Cause.** raft-engine takes every error in its last file for a torn write, and truncates. It also
passes over a file whose `stat` fails, and RocksDB words some failed opens as it words damage.

**Fix.** `LogFiles` lists the folder itself, and remembers the first error of an opening. After one,
or while a listed file has not been opened, it refuses to cut, create or write, and the opening ends
as a failure that is tried again. Since an opening now destroys nothing, a verdict of damage must
also come twice.

**Test.** `p1_a_no_call_of_a_start_costs_a_write_by_failing` fails each open, list, stat, read,
write and sync of a lone member's start in turn. Without the fix, `read` printed "sound files count
as damaged". The script says "a read that failed once cost nothing".

**Attempt to break it.** The audit's search for failed calls found the `stat` of a log's file and
the `open` of `CURRENT` before the fix, each of which cost a whole shard. With the fix, the script
passed on the release program. The search then failed some 1,000 calls of a member's start,
reopening and refill in turn, and some 210 of a single server's start, and lost nothing.

**Cost.** One more open file for each file of the log.

**Topic:** In the catalog.
