# A Python writer saves after an exception that it cannot see

**Status:** mended for the writer, whose [`close()` no longer saves](../python-close.md). For fsspec's files it was taken for a limit, by the argument below, until [a wrapper's close stopped saving](fsspec-saves-on-a-wrappers-close.md).

**How it showed.** A wrapper between a `TextIOWrapper` and the writer raises during the last flush. The
`TextIOWrapper` sets that exception aside, and closes what is under it. Three other cases have been mended: [a close from another
job](python-close-from-another-job.md), [one from a signal's handler](python-signal-handler-saves-half-a-job.md), and [fsspec's caches](fsspec-cache-saves-after-an-exception.md).

**Cause.** The exception never passes through our code, and is held only in a variable of C code.

**Fix, for a wrapper that is written in Python.** Its exception leaves a traceback, which ends in a frame that the closing
frame has called. `close` looks for one, and then aborts and raises `RuntimeError`.
`test_p2_c_an_exception_that_a_wrapper_sets_aside_aborts` found the old object replaced without that.

**Attempt to break it.** The first proof here used a wrapper in Python, and the search for its
traceback refuted it. The present one was accepted. The search then refused sound jobs: a retry loop
had kept one exception and raised another, which the job had handled. Now a traceback counts only if
its function ended where it was raised, or by raising one again. Without that,
`test_a_retry_that_gave_up_does_not_abort_a_job_that_carried_on` printed `RuntimeError: a wrapper
has failed`. The mended search was then tried on 18 ways of raising in a wrapper, such as through
`with`, `finally`, `except*` and an `ExitStack`. It missed only a wrapper that removes its
exception's traceback, which leaves as little as native code does. The same held after the search
had been made cheaper.

The search also looked for each error that the job had kept: with 10,000 of those and a million objects, `close` took 38 s, and now
0.07 s. `test_a_close_does_not_search_the_heap_for_each_error_that_was_kept` printed `assert 301 < 10`.

**Cost.** If something else refers to the closing frame, as a kept exception does, `close` searches the heap up to five times. A handled
exception that is kept with its traceback trimmed can make it refuse a sound job. So can one that a function has kept, if a
later one has left that function through a `finally` or a bare `raise`.

**Why the rest cannot be mended.** Native code leaves no frame and no traceback. That includes a signal that a
`BufferedWriter` notices. The test runs twins: one job whose last write fails in a native buffer, and one that had
nothing more to write. It records every use of the writer, with the stack and the exception in sight, and the two records are equal.
At most the heap has an exception with no traceback, which nothing ties to this job. So a writer saves both or
neither. It could save neither only by refusing every `close()` from a library that has been handed the file,
and that is how pandas, pyarrow and `fsspec.open` end theirs.

**A second reading** tried the heap after all, since a writer could refuse whenever any such exception exists. On
Python 3.11, which the client supports, none does: while the script's wrapper closes, `gc.get_objects()` has no
exception at all, because native code sets aside only a class and a text. Python 3.12 makes the object at once, so a
search might close a part there. That was not built. It would walk the whole heap at every `close`, and one exception
that a native library keeps would refuse them all. The proof is thus about a writer whose `close()` saves, which is a
choice. To give that up would end this bug, and with it every save through a library.

**Two more attempts** ran the twins on Python 3.11, with a stand-in for the writer. Hooks set by `sys.settrace` and
`sys.setprofile` saw the same 46 events in both. The other counted the references to every class of exception at the open
and at the close, since the class that is set aside has one more. That did tell the twins apart. But it refused a sound job
that imported `csv`, and passed a failed one that had let go of a reference to `ValueError`. Neither was kept.

**Test.** `test_p2_c_an_exception_that_native_code_hides_saves_nothing` found the old object replaced.

**Topic:** In the clients and commands.
