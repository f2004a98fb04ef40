# A mount's memory grew with each name that was looked up

**How it showed.** An independent test of the mount found it. With `--memory 16MiB`, `ls -l` on 120,000 files took it from 4 to 80 MiB.

**Cause.** An inode is kept until the kernel forgets it, which it does only when the machine is short of memory.

**Fix.** Inodes have an eighth of `--memory`. Each time that a third of that has been added, the kernel is asked to drop those that have been idle since the last time.
An older kernel can only drop names, one at a time, each between the lookups in its folder. With that way forced, four threads that looked up 100,000 names grew the mount by 11 and 27 MiB
when one thread dropped them, and by 4 when 32 did, as with the newer call.

**Test.** `names_that_are_no_longer_used_are_forgotten`. It fails without the fix.

**Cost.** A file that is dropped loses its cached pages, and gets a new number. Before Linux 6.18 only files can be dropped, and not folders. What a job changes is still held beyond `--memory`, and the guide says how much.

**Topic:** In the clients and commands.
