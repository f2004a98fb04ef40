# A retry with a chosen key was applied again after `retention`

**Status:** fixed.

**How it showed.** A check of the promises repeated a keyed put after `retention`, and it replaced a later write.

**Cause.** A chosen key has no date, so nothing could refuse it once its receipt had been purged. That had been called a limit of
any design, since disks are finite. But so they are for objects.

**Fix.** The receipt is kept for good. At its old time it moves to a space of its own, which moves and backups take along, and
which no purge reads: left in place, it would have slowed every later pass. Keys that the S3 front and the Rust library invent are marked
as `passing`, and go as before. Otherwise every write of an S3 SDK would have left a record.

To keep receipts only while their name has an object was rejected: a put, a delete, a day, another put and the first one's retry
would still lose data.

**Cost.** About 100 bytes and the name for each keyed write, which no quota counts and no delete frees. The keeper's
`forget_keys_after` bounds that, at the old risk. A write with a new chosen key reads one more row. A key can no longer be used
again the next day. Older folders need no migration, and the receipts that they still have are kept.

**Test.** `p3_g_a_chosen_key_outlives_every_purge_and_a_restore_unless_it_is_to_be_forgotten`.

**Topic:** In the catalog.
