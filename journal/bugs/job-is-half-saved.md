# `run` stopped halfway through its saves

**How it showed.** The guide admitted it. A conflict on a later file, or an outage of one `--timeout`, left only the first few saved.

**Cause.** Each condition was tested only in its turn, and the saves had no more patience than any call.

**Fix.** Every condition is tried before the first save, and the cluster must answer first. The saves then wait up to ten minutes for it.

**What is left.** If `run` is killed during the saves, or one is refused, the first few stay. Mending that needs a commit of several names, across shards. Undoing them is no way out: readers
have seen them, and a process that is killed undoes nothing. [A test](../../testing/known-bugs/guarantees/run-that-is-killed-while-saving-saves-a-part.py) shows it.

The warden could finish the saves if it held the spool, but then a power cut or a kill of both leaves the same part. A record of the job in the cluster, which someone else completes, would still show readers the part
meanwhile, and could not undo a refusal. Neither was built.

**Test.** `an_upload_during_a_job_is_replaced_only_if_the_job_asked_for_that` and `p2_a_a_job_is_saved_whole_or_not_at_all_whichever_of_its_requests_fails`. Both fail without the fix.

**Cost.** One more request for each change that has a condition, 32 at a time, and one for a job of several that has none. `run` may outlast its `--timeout`.

**Topic:** In the clients and commands.
