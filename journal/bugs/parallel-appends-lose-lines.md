# A job's processes lost each other's writes to a saved file

**How it showed.** An independent test of the mount found it. Eight steps each added a line to an empty object, and mostly one line was saved. Every call had succeeded.

**Cause.** Each thread was offered a new inode of its own, and each draft discarded the one before it in silence.

**Fix.** Threads that open one name together get one inode, and join one draft. A draft can no longer be begun in the place of another: that spoils the job.

**Test.** `processes_that_open_a_saved_file_together_share_it`. It fails without the fix.

**Cost.** None.

**Topic:** In the clients and commands.
