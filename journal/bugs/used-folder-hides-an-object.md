# A folder that had been written in hid a later object

**How it showed.** An independent test of the mount found it. After `trailer/` was removed and `trailer` uploaded, a mount that had written there gave `EISDIR` for good. A job did the same.

**Cause.** A lookup answered from the folders that were kept, and did not ask for an object.

**Fix.** It asks, unless the folder has unsaved files.

**Test.** `a_folder_that_a_job_has_used_does_not_hide_a_later_object`. It fails without the fix.

**Cost.** At most one request a second for each such folder in use.

**Topic:** In the clients and commands.
