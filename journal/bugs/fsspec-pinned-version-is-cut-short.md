# `fs.open(path, version=V)` ended at the size of the current version

**How it showed.** After the object had been replaced by a shorter one, the old version read as its
first ten bytes.

**Cause.** `info` ignored the version, and gave the file its size. Ranges that count from the end had
the same mistake.

**Fix.** `info` describes the version that it is asked for, and both take their size from that.

**Test.** `test_p4_g_a_version_has_its_own_size` printed `assert (b'012', 2) == (b'0123456789', 1)`. The
script exits with 0.

**Attempt to break it.** An old version was read with each of seven kinds of cache and a false
`size`, after pickling, and when it was empty. All gave its own bytes, and a version that never
existed was an error. The script is right on the release program.

**Cost.** Unpickling an open file makes one more request.

**Topic:** In the clients and commands.
