# A job is its warden's descendants, and any error spoils all of it

`keelhaul run` starts its job through a second process, which adopts orphans and outlives `run`. Only that process's descendants can use the folder, and they are all gone before
anything is saved. One error that a local disk would not give keeps the whole job from being saved.

**Status:** in force. [The design](../docs/design/mount.md#the-warden) says how it works.

## Ending a job's processes

[A killed job's encoder wrote into the next job](bugs/job-saves-another-jobs-files.md). Only the last of these was built.

| Option | Why not |
|---|---|
| PID and mount namespaces | They are exact, but an ordinary user needs a user namespace, which many distributions and containers refuse. In one, `sudo` fails and ids are not the machine's. Two ways would have been needed. |
| A cgroup | It needs delegation. |
| A process group | `timeout` and `setsid` leave it, and a job in a group of its own loses the terminal. |
| `run` adopts the orphans | They are lost when `run` is killed. |
| **A warden adopts them** | Chosen. `wait` says when none is left, and a caller's parents say whether it belongs. It replaces the shell that unmounted the folder. |

The job stays in its caller's process group, and the warden leaves for a session of its own. At first it took only a group of its own. A service's group then became orphaned
at each job's exit, on which the kernel sends all of it SIGHUP if one member is stopped.

A process that outlasts the command gets ten seconds. Failing every job that leaves one would fail those that start an agent, and failing none would save half of the stream of an
encoder that was put in the background. So it fails the job only if it, or a descendant, had changed the folder.

## One flaw for the job

Each draft used to have its own flaw, which went away if the job wrote the file again or removed it. But `mv` of a folder copies a spoiled file and removes it, and a job may
read a short temporary file before it removes it. Following where bytes have gone is not possible, so the flaw is now the job's. A job can no longer retry one step by itself.

A failed read also counts if it was only the kernel's own reading ahead. Forgetting a range once it has been read would spare those jobs, but the second read may be another
process's, after the first has been given its error.

A killed process that had only inherited a file used to spoil it only while it was empty. That saved `{ echo header; encoder; } > f` with no body, and
failed a job for an empty log. Now it always counts, unless the signal is SIGPIPE and the process has written nothing.

## What it costs in time

Less than the noise of these runs. These are debug builds on a very busy machine, in turn: the median in seconds, and the worst.

| | Before | After |
|---|---|---|
| A job that does nothing, 20 runs | 0.029 (0.093) | 0.030 (0.128) |
| 500 small puts, 3 runs | 4.62 (7.51) | 4.15 (6.12) |
| 500 small gets | 0.90 (1.39) | 1.09 (1.38) |
| Writing 200 MiB | 2.26 (2.51) | 2.44 (2.52) |
| Opening, writing and closing one draft 3,000 times | 2.55 (2.89) | 2.72 (3.23) |

## What it cannot know

How a process ended that had no file open, unless it is the command. Linux tells only the parent, before 6.15. The guide says to wait for each encoder by its id.

**Topic:** Clients and the S3 front. Namespaces would have needed a second way for ordinary users.
