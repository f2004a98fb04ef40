# A Python writer saves after an exception that it cannot see

**Status:** open.

**How it showed.** These are what is left of [one bug](bug-python-exit-stack-saves-a-partial-object.md)
and [another](bug-python-ctrl-c-in-a-wrappers-close-saves-a-short-object.md). A thread pool closes the
writer from a `finally`; or one wrapper sets aside an exception from another, and closes the writer; or
fsspec's `simplecache::` uploads its local copy after an exception.

**Cause.** `close()` commits, as a file's must for any wrapper to work, and in these cases it is called
just as after a success.

**Fix.** The writer looks wherever an exception can be seen: in `sys.exception()`, in its callers'
frames, in the task that sent the call to a thread, and in its own methods. A pool's thread has no tie
to the job. An exception that `TextIOWrapper` has set aside is held only in a variable of C code. And
the cache hands us a finished local file. What is left to try is a mode in which only `commit()` saves,
which programs would have to ask for.

**Test.** `testing/known-bugs/clients/python-saves-after-an-exception-it-cannot-see.py`, which is
expected to fail.
