# A refusal was taken for "no such object", and a missing bucket hid other failures

**Found by** independent tests of the command and of versions.

**How it showed.** With a token that may list but not read, `rm -r NAME` left the object, `du` said 0, and `cp -r` and `undo -r` exited with 3. One source in a missing
bucket ended `cp` with 3, though another had failed and a third was never tried.

**Cause.** Any refusal was put down to a token for only the folder. A batch that stopped early skipped its comparison of exit codes.

**Fix.** The name is passed over only if the token cannot list it either. Each bucket's sources are tried, and every failure counts for the exit code.

**Test.** `a_refusal_is_not_taken_for_no_object`, and `a_missing_bucket_hides_no_other_source_or_failure`.

**Topic:** In the clients and commands.
