# An upload misses an edit that moves none of its file's times

**Status:** open.

**How it showed.** This is what is left of [the edit that kept its
time](bug-edit-that-keeps-the-mtime-is-lost-by-mv.md). On a file system in memory, a store through a
mapping moves no time. Nor is an edit seen if its time is put back and the file gains or loses a link
meanwhile. The object then mixes two states. `mv` fails, and keeps the file.

**Cause.** An upload judges its file by its size and times.

**Fix.** Syncing the file first mends it on a disk. What is left to try is to read every file a second
time before the commit, and compare checksums, which doubles the reading.

**Test.** `testing/known-bugs/clients/edit-that-moves-no-time-is-saved-torn.py`, which is expected to
fail.
