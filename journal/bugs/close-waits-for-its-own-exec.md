# A writer's `exec` could hang for good on some kernels

**How it showed.** An independent test of the mount gave it as a lead. Since Linux commit 6650527444da, a read of `/proc/ID/stat` waits for an `exec`, and until e780259b54e6 an `exec` closes descriptors under that lock. Our kernel has both, so it was not seen.

**Cause.** The mount read that file during each close of a draft.

**Fix.** It reads `status`, and reads `stat` only once that shows no table of descriptors, which is so only for a thread that is exiting.

**Test.** `a_close_by_exec_does_not_wait_for_that_exec` puts a pipe in that file's place. It hangs without the fix. No such kernel was tried.

**Cost.** None.

**Topic:** In the clients and commands.
