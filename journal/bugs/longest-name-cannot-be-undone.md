# A name of 1,024 bytes stopped `undo` and `rm -r`

**Found by** an independent test of versions.

**How it showed.** Both failed as invalid.

**Cause.** They also list the name as a folder, and that prefix was a byte too long.

**Fix.** A list does not count its prefix's last slash. That mends every client which looks for a folder, and not only the command.

**Test.** `the_longest_name_is_put_back_and_removed_as_any_other`.

**Topic:** In gateways and the S3 front.
