# Go's `Put` saved a prefix of a file that shrank

**How it showed.** A file was written again during its upload. `Put` saved what it had read up to the
new end, and succeeded.

**Cause.** Any end of file passed for the end of the body, and nothing looked at the file again.

**Fix.** A source that can seek must reach the length that it had at first. One that is a regular file
must also have its size and times unchanged just before the commit, in `Put` and in `PutParallel`, or
the upload fails with `ErrFileChanged`.

**Test.** `TestP2cAFileThatChangesIsNotSaved` printed `Put of a file of 100 bytes that shrinks: <nil>`,
and eleven more such lines. The script exits with 0.

**Attempt to break it.** Not yet made.

**Cost.** Two `fstat` calls for each upload of a file. A file that is still growing, or that has fewer
bytes than its size says, as in `/sys`, is refused unless it is passed as a plain `io.Reader`.
