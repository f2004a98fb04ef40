# fsspec's `glob` left out folders that it could not list

**How it showed.** Through an outage, it gave 1,497 names of 1,500, and no error.

**Cause.** fsspec's `_walk` takes any `OSError` for an empty folder, and all our errors are such. `find`
and `du` with a depth, and every verb with a pattern, are built on it.

**Fix.** Our `_walk` passes over only a folder that does not exist, at every level.

**Test.** `test_p4_a_a_folder_that_cannot_be_listed_is_not_an_empty_one` printed `DID NOT RAISE
Unavailable` for `glob`, `du` and `walk`. The script exits with 0.

**Attempt to break it.** With the catalog paused, `walk`, `du` with a depth, `exists`, `lexists` and
a mapping's lookups all raised, and none gave a short answer. The script is right on the release
program.

**Cost.** A walk that meets a folder which the token may not list now raises.

**Topic:** In the clients and commands.
