# A restore revived revoked access, lifted locks, and published private objects

**Status:** fixed.

**How it showed.** Independent tests of the admitted limits restored a backup from before a token, a subject and a URL were
revoked, a bucket was made private, and locks were set. All were undone. Another paused a backup while a private bucket was
replaced by a public one: the old objects came back public.

**Cause.** A restore loaded the backup alone, and a backup read settings only after the objects.

**Fix.** The load reads the salvage too, and keeps the stricter of each. If the root may have lost writes, every bucket is made
private and the token key is replaced. A lost tail counts only if it changes the map or a bucket's settings, since a busy cluster
has one whenever it is retired. A backup publishes only what was public both before and after it read the objects. Locks and
retentions that no surviving copy has cannot be known.

A lock was at first taken from any bucket of the same name. A deleted one's short lock then replaced `forever`, so the dates of creation must agree.

**Cost.** After the loss of the root, every client needs a new token. A restore reads its salvage once more, and takes about 50
bytes of memory for each version with a retention.

**Test.** `a_restore_widens_no_access_and_shortens_no_lock`, `a_root_that_has_lost_writes_begins_closed` and
`a_backup_does_not_publish_what_it_read_while_that_was_private`.

**Topic:** In the catalog.
