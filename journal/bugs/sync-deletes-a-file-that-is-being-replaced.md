# `sync --delete` deleted a playlist that was being replaced

**Found by** an independent test of the command.

**How it showed.** On btrfs, 32 syncs of 150 left the store with no playlist, and `cp -r` sometimes left it out.

**Cause.** One reading of a folder may miss a name that a rename replaces meanwhile.

**Fix.** `sync` looks for each name in SOURCE just before it deletes it. A folder that changed while it was read is read again, up to eight times, and
the readings are joined. walkdir cannot do that, so the walk is our own. A copy can still miss a name that is replaced during all eight.
The walk at first passed over any name that had gone. An independent test showed that a renamed folder was then left out, so only
a file that the patterns do not choose may vanish.

**Cost.** A walk holds the names of the folders that it is in.

**Test.** `a_file_that_is_replaced_while_its_folder_is_read_is_neither_deleted_nor_left_out`.

**Topic:** In the clients and commands.
