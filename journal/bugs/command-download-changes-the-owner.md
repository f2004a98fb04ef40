# The command's download changed a file's owner

**Found by** an independent test of the clients.

**How it showed.** After root's `sync`, a service could not read its own file.

**Cause.** The draft got only the old file's mode.

**Fix.** It gets its owner and group too, as far as the user may give them.

**Test.** `a_download_keeps_the_owner_of_the_file_that_it_replaces`.

**Topic:** In the clients and commands.
