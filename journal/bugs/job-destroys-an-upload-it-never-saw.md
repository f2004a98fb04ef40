# A job's `mv`, `rm` or `touch` destroyed an upload that it had never seen

**How it showed.** An independent test of the mount found it. A master that was uploaded while a job's `mv` was being saved ended up under neither name. `touch` and `mv -n` replaced an upload.

**Cause.** Only `O_EXCL` and `O_APPEND` gave a change a condition, and a removal or a move had none.

**Fix.** Each change carries the version that the job found, and is made on that condition unless it came from `O_TRUNC` or a plain rename. A removal, or a `touch`, whose condition
is false is left out. `rm` means the version that the job last read, since the kernel's lookup just before it may already find a newer one. `rmdir` removes only the empty marker that it has listed.

**Test.** `an_upload_during_a_job_is_replaced_only_if_the_job_asked_for_that`, with 19 cases. It fails without the fix.

**Cost.** Of two jobs that write one name without `O_TRUNC`, the later fails. A job keeps about 30 bytes for each name that it has read.

**Topic:** In the clients and commands.
