# A restore or a recovery forgot keys, so that repeats were applied again

**Status:** fixed.

**How it showed.** An independent test of the operator's tools repeated a keyed put after its bucket had been deleted and the
cluster recovered, and after its object had been tagged and a backup restored. Another test repeated a key that had no origin and
was dated ahead.

**Cause.** Neither file had deleted buckets, and a backup had only the receipts inside objects' records.

**Fix.** Both have deleted buckets, and every new range is told that those are closed. A backup copies the receipts of chosen
keys, before the objects. A restore also refuses the dates of all keys in its salvage. A put whose object is tagged or replaced
while the backup runs [took a further fix](backup-forgets-the-key-of-a-changing-object.md).

**Cost.** A backup grows by the receipts of a day's chosen keys.

**Test.** `keys_outlast_a_restore_and_a_recovery_though_their_objects_or_buckets_have_not`.

**Topic:** In the catalog.
