# Ctrl-C during a wrapper's last flush saved a short object

**How it showed.** Of 3,000 uploads that a timer interrupted at the end of a `with` block, 122 were
saved without their last bytes.

**Cause.** `TextIOWrapper.close` sets its flush's exception aside, and closes our writer all the same.
We aborted only for an exception in one part of `write`, and Python can raise as a function is entered,
before any `try`.

**Fix.** `write` and `commit` are called through a native decorator, `AbortsOnError`, which sees every
exception and aborts without running Python code. A transaction also refuses a file that is still open,
since a wrapper may hold its last bytes.

**Test.** `test_p2_c_ctrl_c_at_any_point_of_a_wrappers_close_saves_all_or_nothing` raises at each point
in turn, and printed `{4, 8} == {8}` for the sizes. The script exits with 0.

**Attempt to break it.** An interrupt was raised at each of about 1,270 points in turn, at the end
of six other stacks of wrappers: fsspec's text, gzip, zip and bz2 files, and a `BufferedWriter`.
Every object that was saved was whole. The script is right on the release program.

**Cost.** Any exception in `write` aborts the upload, even a `TypeError`. An exception that is raised
between two of the application's own wrappers, and that the outer one sets aside, never passes through
our code. Entering the writer itself in the `with` statement covers that.

**Topic:** In the clients and commands.
