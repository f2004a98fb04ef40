# Two moves at once replaced each other's file on a drive that ignores case

**Found by** an independent test of the command's fixes.

**How it showed.** One `mv -r` took `*.MP4` to an exFAT drive while another took `*.mp4`. Within a few rounds, an object was neither there nor in the store.

**Cause.** The look for another spelling and the rename were one step only within a process.

**Fix.** A download first takes its name in a way that cannot replace anything, and replaces a file only after it has seen that the folder lists that very spelling.
A folder counts as its own only if it has made it. A new folder is synced before any other download may use it.

**What was set aside.** A `flock` of the folder would hang under `flock DEST keelhaul sync ...`.

**Cost.** A driver with neither links nor `RENAME_NOREPLACE` shows an empty file for a moment, and keeps it if the command is killed just then. The object is still in the store.

**Test.** `two_moves_at_once_to_a_drive_that_ignores_case_lose_nothing`.

**Topic:** In the clients and commands.
