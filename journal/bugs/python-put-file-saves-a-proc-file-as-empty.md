# Python's `put_file` saved a file in `/proc` as empty

**How it showed.** `put_file` of `/proc/cpuinfo` succeeded, and the object had no bytes.

**Cause.** `FileSource` believed the size, which such a file gives as 0.

**Fix.** At the end, it tries to read one more byte, and fails if there is one. `put` of the open file
still works.

**Test.** `p2_c_a_file_that_has_more_than_its_size_says_is_not_saved_short` printed `Written { version:
2, size: 0, ...`. The script exits with 0.

**Attempt to break it.** Through fsspec, a file in `/proc` and one in `/sys`, which has fewer bytes
than it says, were both refused. Go's `Put` saved `/proc/cpuinfo` with its bytes. The script is
right on the release program.

**Cost.** One more `pread` for each upload of a file.

**Topic:** In the clients and commands.
