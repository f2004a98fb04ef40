# A Python writer that one native thread closed for another saved half a job

It is what was left of [a wider bug](python-close-from-another-job.md).

**How it showed.** A job ran on a thread that `threading` had not started, as a GUI toolkit's or an embedding program's are. It
raised, and had another such thread close its writer. The half that had been written replaced the object.

**Cause.** All such threads counted as one job, since Arrow passes its files among them. But they can run Python jobs too.

**Fix.** They count as one only for a writer that Arrow has opened: its thread entered Python at `open_output_stream`, the
method by which Arrow asks a file system for a file.

**Test.** `test_p2_c_a_job_on_a_native_thread_is_not_saved_from_another` printed `assert 'another thread' in 'None'`, and found the old
object replaced. The script passed unchanged, and has been deleted. Its control [was changed](../changing-fault-tests.md#later-changes). By hand,
pyarrow 27 wrote datasets of 20 partitions as Parquet, CSV and IPC, and every row read back.

**Attempt to break it.** It held. Jobs on threads from `pthread_create` and from `_thread` failed, and had another such thread close a
writer, a buffered one, an fsspec file with and without gzip, or Arrow's own stream. All ten saved half before the fix, and none with it. Ten ways of writing
with pyarrow and pandas, each from the main thread, a pool and a native thread, saved every row, and a dataset whose source failed saved none. DuckDB's `COPY`
passes a file among its threads and its caller's, and was often refused both before and after the fix, with nothing saved. The tests passed 20 times in 20
on two busy cores.

**Cost.** Another native library that opens a writer on one of its threads and closes it on another now gets a `RuntimeError`, and
saves nothing. The check knows Arrow's method by name.

**Topic:** In the clients and commands.
