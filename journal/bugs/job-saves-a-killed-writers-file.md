# `run` saved a killed writer's file, or threw a good job away

**How it showed.** An independent test of the mount found it. A job that renamed its folder saved a killed encoder's film. So did one whose writer had dropped root, if `run` was not root's.
A temporary file that a full spool had cut short could be read and removed. And a job with an empty log was thrown away because `head` had ended another process.

**Cause.** The flaw was the draft's, and a copy did not have it. The exit code of a process that is not dumpable reads as 0. Any signal to a process that had inherited an empty file spoiled it.

**Fix.** The flaw is the job's. An exit code of 0 beside `PF_SIGNALED` counts only if we may inspect the process. SIGPIPE counts only for a process that has written.

**Test.** `p2_a_a_killed_writer_fails_its_job`, with ten ways, as root and as an ordinary user; `a_full_spool_saves_nothing_though_the_job_ignores_it`; and
`a_process_that_fails_or_only_loses_its_reader_does_not`. Each fails without the fix.

**Cost.** Writing the file again no longer mends a job, and killing a helper that has inherited a log in the folder fails it. Under an ordinary user, so may a program with several threads
that is not dumpable, if it exits without closing its file.

**Topic:** In the clients and commands.
