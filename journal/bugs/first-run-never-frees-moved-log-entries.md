# In a member's first run, its log could grow without bound

**How it showed.** `p1_b_the_log_is_not_kept_at_the_cost_of_a_member_that_is_full` failed once in CI, on
a busy machine. With a pause of 80 ms or more after each of its writes, it failed every time. Further
writes then took the log's files to 560 MB, although only the last 72 MB or so had not been trimmed.

**Cause.** While a member is away or is copying, the others keep so much log that raft-engine moves its
older entries to other files. It frees those once most of their entries are trimmed. But when version
0.4.2 opens a log that has neither a moved entry nor a command to trim, it keeps the count of trimmed
entries in one place, and reads it from another. That is the log that `--create` leaves, so the files were
never freed until the member restarted. Fast writes hid this, since they are trimmed before they are moved.

**Fix.** A log's first write has a command to trim nothing. Old folders still open, and one whose member
has served has such a command already.

**Test.** `a_log_frees_the_entries_that_it_has_moved_in_its_first_run_too` printed `it keeps 104 MiB for
one entry` without the fix. The test that showed the bug is unchanged. With 17 different pauses of up to
220 ms it ended with 72 to 104 MiB of log, and it still fails without the rule that it guards.

**Attempt to break it.** By reading, the command can drop no entry, every new log gets it, and later writes of the
state already send it while nothing is trimmed. On real nodes, a new shard of three took 128,000 small puts with one
member dead. The others' logs grew to 128 MiB, and then stayed between 72 and 96. The third came back, all three lost
their power, and the latest versions of all 800 names were right. That was not run without the fix.

**Cost.** In its first run a member now copies moved entries again to free their files, as it always
did in later runs.

**Topic:** In the catalog.
