# A file that was empty when `cp` opened it was saved torn

**Found by** an independent test of the command.

**How it showed.** The object had bytes that the file never had together.

**Cause.** Every empty file was read as a pipe, for the sake of `/proc`.

**Fix.** A file is read so only if it gives a byte, and still says that it is empty afterwards.

**Test.** `p2_c_a_file_that_was_empty_is_watched_for_changes_as_any_other`.

**Topic:** In the clients and commands.
