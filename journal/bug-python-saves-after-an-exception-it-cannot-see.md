# A Python writer saves after an exception that it cannot see

**Status:** open. It cannot be mended while `close()` saves.

**How it showed.** A wrapper between a `TextIOWrapper` and the writer raises during the last flush. The
`TextIOWrapper` sets that exception aside, and closes what is under it. Two other cases have been mended: [a close from another
thread](bug-python-close-from-another-job.md), and [fsspec's caches](bug-fsspec-cache-saves-after-an-exception.md).

**Cause.** The exception never passes through our code, and is held only in a variable of C code.

**Why no fix is possible.** The test runs twins: one job whose last write fails in the middle wrapper, and one that had
nothing more to write. It records every use of the writer, with the stack and the exception in sight. If the
middle wrapper is a class that only writes and closes, the two records are equal. So a writer saves both or
neither. It could save neither only by refusing every `close()` from a library that has been handed the file,
and that is how pandas, pyarrow and `fsspec.open` end theirs. With a `BufferedWriter` in the middle, the records differ only in how often
`closed` is read.

Two partial measures were weighed, and not built. To require a flush just before the close would refuse every
`BufferedWriter`, which passes none on, and would miss the first pair. To search the heap for the exception would
cost a full pass at each close, and could not tell it from one that the job has handled and kept.

A program is safe if it enters the writer itself in its `with` statement, and detaches its wrappers before the end.

**Test.** `testing/known-bugs/clients/python-saves-after-an-exception-it-cannot-see.py`, which is
expected to fail.
