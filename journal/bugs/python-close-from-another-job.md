# A Python writer that another thread closed saved half a job

**How it showed.** A job raised, and its `finally` sent `writer.close` to a thread pool. The half that had
been written was saved. It was one case of [a wider bug](python-saves-after-an-exception-it-cannot-see.md).

**Cause.** `close()` saved unless it saw an exception, even where it could not have seen one.

**Fix.** A bare `close()` saves only in the job that opened the writer: the same thread, task, or call in
a pool. Elsewhere it aborts and raises. `commit()`, and the end of the writer's own `with` block, save from
anywhere. This replaces the search of a waiting task's frames, which served only `asyncio.to_thread`.
Threads that Python did not start counted as one job, since `pyarrow.dataset` opens and closes its files
on such threads. That [now holds only for Arrow's files](python-close-between-native-threads-saves-half-a-job.md).

**Test.** `test_p2_c_a_close_from_another_job_is_refused` printed `DID NOT RAISE RuntimeError`, and found the
old object replaced. `test_another_thread_can_still_save` is its control. The script, unchanged, no longer
lists `thread`. pandas wrote CSV and Parquet files, and `pyarrow.dataset` wrote 20 partitions.

**Attempt to break it.** Closes from a thread, a copied context, a pool of one worker and a loop's
callbacks saved no failed job. But one from `atexit`, `weakref.finalize` or a `__del__` did. That
was mended, and those now save nothing. A close from `sys.excepthook` or a signal's handler still
saved.

**Since then.** The hook counts as a finalizer too. `zip://` ends a URL's file in its own finalizer, so it is refused
when it is opened. Without these mendings `test_p2_c_a_finalizer_does_not_save` found the old object replaced, and
`test_p2_c_an_archive_is_not_left_to_a_finalizer` printed `DID NOT RAISE ValueError`. [A signal's
handler](python-signal-handler-saves-half-a-job.md) was mended later.

The test for an exit handler asked whether the main thread was alive, and a Ctrl-C within that call makes Python mark
it as ended. Every later save through a cache was then refused, as was the `close` of any open writer. It now reads a flag. Without that,
`test_ctrl_c_in_a_close_does_not_end_the_main_thread` printed `RuntimeError: a finalizer cannot tell`.

On Python 3.14 two calls on one worker of a pool counted as one job, and the second one's `close` saved: the pool has
gained another method named `run`. The call is now found by its full name. That was shown, and mended, with the writer
and the pool's own classes in Pyodide, which has no threads and no native client. The suite itself has run on 3.11 to 3.13.

**Cost.** A sound job that hands `close` to another thread or task, as with `asyncio.to_thread(writer.close)`,
now gets a `RuntimeError`, and must call `commit()`. So must one that leaves its `close` to a finalizer, whose error
Python only prints. `zip://` refuses a URL for writing when it is opened.

**Topic:** In the clients and commands.
