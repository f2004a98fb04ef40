# `run` saved a file whose writer was killed with only a mapping of it

**Found by** an independent test of the mount.

**How it showed.** A program mapped its output, closed it, wrote half, and was killed. The job exited with 0, and half of the object was zeros.

**Cause.** A writer was judged at its close. A mapping outlasts that, and its end reaches a file system only as a release, which names no process and may come after the process has been reaped.

**Fix.** A process that faults a page of a draft in, or leaves a gap in one by `ftruncate` or by a write past its end, is followed by a pidfd. When the handle is released, any of those that a signal has ended spoils the job.

| Other rules | Why not |
|---|---|
| Read `/proc/ID/maps` at each close | It waits for an `exec` that waits for the close, and needs the right to trace. |
| Follow everyone who opens a file for reading and writing | The release comes late, so a worker that is ended just after its close would fail its job. That can still happen to one that left a gap. |
| Look for a dying process at each write-back | A mapper with no dirty page writes nothing back. |
| Refuse all shared mappings | It breaks linkers and `numpy.memmap`. It is what kernels before 6.15 get, since their pidfds keep no exit status. |

An independent test of that found two faults. A second program that opened the file found its pages cached, and was not seen. And a writer that could map nothing failed its job if it was ended just after its close.
So only handles for both reading and writing are followed, and so is whoever opens one on a draft that has bytes.

**Test.** `p2_a_a_writer_that_is_killed_with_only_a_mapping_fails_its_job`.

**Cost.** No shared mappings of drafts on Linux 6.6 to 6.14, and one `unsafe` call.

**What is left.** A process is not seen if it neither sized the file nor faulted a page in, as [a forked child that uses only cached pages](../../testing/known-bugs/guarantees/killed-child-of-a-mapper-is-saved.py). No call reaches the mount from it.

The rule does not mend [the job with a pool](../../testing/known-bugs/guarantees/python-pool-fails-a-sound-job.py). An idle worker that is ended with an inherited file looks just like a subshell that was killed before its first write, and sparing both would save a short file.

**Topic:** In the clients and commands.
