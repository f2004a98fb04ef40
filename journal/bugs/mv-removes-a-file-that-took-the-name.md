# `mv` removed a file that had just taken its source's name

**Found by** an independent test of the command.

**How it showed.** While a packager replaced files by renames, `mv -r` left some new ones neither on the disk nor in the store.

**Cause.** It looked at the path, and then unlinked the path.

**Fix.** It renames the file aside, looks at that, and unlinks it or puts it back. A kill between those steps leaves one `.keelhaul-*.part`. Uploads of
folders now pass over such names, which a killed download leaves too.

An independent test of that fix found that it could not empty a full disk, or put a file back on exfat-fuse, and that overlayfs changes
the inode. Each is allowed for. On a disk with no room for a name, the first race therefore remains.

**Cost.** One rename for each file, and removals take turns.

**Test.** `a_file_that_takes_the_name_after_the_last_look_stays`, and `what_a_killed_download_left_is_not_uploaded`.

**Topic:** In the clients and commands.
