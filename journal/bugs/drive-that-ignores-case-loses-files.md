# `mv` and `sync --delete` lost files on a drive that ignores case

**Found by** an independent test of the command.

**How it showed.** On exFAT, `C0001.MP4` and `C0001.mp4` were moved to one file. After `Reel1` had become `reel1`, a sync copied each file and then deleted it.

**Cause.** Different names were taken for different files.

**Fix.** A download uses a file or a folder only if the drive lists it by the very name that the object has. A first fix looked only when it
replaced a file. `Reel/1` could then land in `reel/`, and pass for `reel/1`: the test met that by chance. Comparing inodes would not do, since exfat-fuse
gives each spelling its own. A sync could remove the old spelling first, but would then delete before its copies had succeeded. So it fails, and names the file.

Two commands at once can still race. exfat-fuse cannot rename without replacing, and a lock on the folder would deadlock with a
script that runs the command under `flock`.

**Cost.** A download that replaces a file, or enters a folder that exists, lists the folder above, once for the command. Renames take turns.

**Test.** `a_drive_that_ignores_case_keeps_the_file_of_another_name`.

**Topic:** In the clients and commands.
