# One job's files were saved by another

**How it showed.** An independent test of the mount found it. The encoder of a job that had been killed wrote three segments into the next job on that folder. Two jobs that began together both mounted, in 40 of 180 tries.

**Cause.** Only a job's first process was ended, and the folder served anyone. Looking at the folder and mounting on it were two steps.

**Fix.** [A warden](../a-job-is-its-wardens-descendants.md) ends all of a job's processes, only they are served, and the bare folder is locked until they are gone.

**Test.** `a_jobs_processes_are_gone_before_its_folder_is_free`, `no_other_process_can_use_a_jobs_folder` and `of_jobs_that_begin_together_on_one_folder_only_one_has_it`. Each fails without the fix.

**Cost.** A job cannot hand its folder to a daemon, and one that leaves a process behind ends ten seconds later. Each open reads the caller's parents in `/proc`.

**Topic:** In the clients and commands.
