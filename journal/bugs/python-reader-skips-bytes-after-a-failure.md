# Python's reader skipped bytes after a read that failed

**Found by** an independent test of the libraries.

**How it showed.** After an outage, a job tried its read again. 4 MiB were missing from the middle, and the reader ended cleanly.

**Cause.** `BufferedReader` and `TextIOWrapper` drop what one call has gathered when the file under them raises. That file went on from its own position.

**Fix.** The reader, the follower and fsspec's file note any exception, in native code so that a signal cannot slip past. They then raise at every read, `tell` and relative seek, until a seek names a place.

**Cost.** A job that retries a read must seek first.

**Test.** `test_p4_d_a_reader_gives_its_version_in_order_or_keeps_failing`. Go and its CDK driver passed the same cases unchanged.

**Topic:** In the clients and commands.
