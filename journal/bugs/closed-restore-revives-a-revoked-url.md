# A restore that began closed revived a revoked URL

**Status:** fixed.

**How it showed.** An independent test revoked a URL whose access key had no token of its own, lost the root, and restored an
earlier backup.

**Cause.** Such a key goes by its front's token, which the recovery signs anew.

**Fix.** A recovery that begins closed first writes the front's former token into each such key.

**Cost.** The operator has to open those keys again, like all others.

**Test.** `a_root_that_has_lost_writes_begins_closed`.

**Topic:** In the clients and commands.
