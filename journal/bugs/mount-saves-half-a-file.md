# `mount` saved half of a file, or none after `close` had returned 0

**How it showed.** An independent test of the mount found it. Half a file was saved when a shell moved its descriptor, when the writer was not dumpable, and, as the guide admitted, when it failed and still closed its file.
A command that was killed before it wrote left an empty one. `close` returned before the save beside a thread that forked, and returned 0 for a file that a stopping mount had thrown away.

**Cause.** A scan of `/proc` guessed which close was the last. And a draft that had been discarded counted as saved.

**Fix.** [`mount` is read-only](../mount-is-read-only.md), and the scan is deleted.

**Test.** `p2_a_a_mount_refuses_every_change_and_points_to_run`, which fails without the fix. `p2_a_a_thousand_shell_blocks_beside_a_forking_thread_are_saved_whole` has the same writers under `run`.

**Cost.** Programs that wrote into a mount must use `run`.

**Topic:** In the clients and commands.
