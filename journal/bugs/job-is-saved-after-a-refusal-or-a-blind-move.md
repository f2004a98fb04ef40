# Three more ways in which `run` saved the wrong thing

**Found by** an independent test of the changes to `run`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `cat part >> film; rm part` exited with 0, and removed the part. | A write in place spoiled the job only if it was refused at `write`, and not at `open` or `truncate`. | An append and a cut spoil it too. A refused `open` for reading and writing does not, since readers try that first. | `a_refused_append_or_cut_fails_its_job` |
| A job read a master, a new one was uploaded, and the job's `mv` took that one away unencoded. | A removal went by the version that the job had read, and a move by its last lookup. | Both go by one function. Such a move fails, and spoils the job. | `an_upload_during_a_job_is_replaced_only_if_the_job_asked_for_that` |
| `run kh://films . -- JOB` exited with 0, and saved nothing. | The job inherited the bare folder beneath the mount. | It enters that folder again by its path. | `a_job_whose_folder_is_the_current_one_is_saved` |

**Topic:** In the clients and commands.
