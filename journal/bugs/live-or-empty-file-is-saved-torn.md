# A live put, or one of a file that began empty, saved a file that changed

**Found by** an independent test of the libraries.

**How it showed.** Go's live `Put` saved 11 MB of old bytes and 39 MB of new. The shared cases then showed that Python's `put` did not watch a file that was empty at first.

**Cause.** Go read a live upload's file as a pipe. Python took every empty file for one in `/proc`.

**Fix.** Go reads the file once for the upload, and then checks it as for any other. Python compares the size and time of every regular file, and leaves out only the second reading of one that says it is empty.

**Cost.** Go reads a live upload's file twice.

**Test.** The cases for files in `docs/spec/vectors/transfers.json`.

**Topic:** In the clients and commands.
