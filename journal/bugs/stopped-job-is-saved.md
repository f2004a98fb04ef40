# `run` sometimes saved a job that was stopped with Ctrl-C

**How it showed.** An independent test of the mount found it. A job that exits with 0 when it is asked to stop was saved in 30 of 618 tries.

**Cause.** `run` heard of its own signal through another task, which could lose the race with the job's exit. It did not ask again before the saves.

**Fix.** The signals are blocked, so that one stays pending where it can be seen. That is tested after the job, and just before the first save. A signal also ends the sending of large files.

**Test.** `p2_a_a_job_that_is_stopped_together_with_run_is_never_saved` and `a_signal_that_comes_after_the_command_but_before_the_saves_stops_them`.

**Cost.** None.

**Topic:** In the clients and commands.
