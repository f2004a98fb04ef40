# Go's `Put` saved a prefix of a file that shrank

**How it showed.** A file was written again during its upload. `Put` saved what it had read up to the
new end, and succeeded.

**Cause.** Any end of file passed for the end of the body, and nothing looked at the file again.

**Fix.** A source that can seek must reach the length that it had at first. One that is a regular file
must also have its size and times unchanged just before the commit, in `Put` and in `PutParallel`, or
the upload fails with `ErrFileChanged`.

**Test.** `TestP2cAFileThatChangesIsNotSaved` printed `Put of a file of 100 bytes that shrinks: <nil>`,
and eleven more such lines. The script exits with 0.

**Attempt to break it.** `Put` refused a file that shrank, from its start and from an offset, and
saved `/proc/cpuinfo` with its bytes. The CDK's `Upload` of the same shrinking file saved 2 MB of 9
with no error. That was mended, and the same attempt now fails as it should. The script is right on
the release program.

**Cost.** Two `fstat` calls for each upload of a file. A file that is still growing, or that has fewer
bytes than its size says, as in `/sys`, is refused unless it is passed as a plain `io.Reader`.

**Topic:** In the clients and commands.
