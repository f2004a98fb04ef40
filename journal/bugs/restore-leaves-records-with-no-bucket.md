# A restore left lost objects that nobody could delete

**How it showed.** A bucket was made, used and deleted while a backup ran. After a restore, its
objects were lost for good, under no name.

**Cause.** Buckets are read before and after the objects, so this one was in neither list, while its
records were in the file.

**Fix.** The restore leaves out the records of a bucket that the backup does not have. They had been
deleted before the backup ended.

It also drops the documents and lifecycle rules of such a bucket, which the next of its name would
have inherited (`a_bucket_that_a_backup_missed_leaves_no_policy_to_the_next_of_its_name`).

**Test.** `a_bucket_that_came_and_went_during_a_backup_leaves_no_record`, which without the fix
printed "left: (1, 1)". The script passes.

**Attempt to break it.** A second reading found the settings that are described above. A backup of
three shards was then paused again and again, while eight clients made, filled, emptied and deleted
buckets. After each of two restores of it the cluster was healthy, and listed no lost object.

**Cost.** None.

**Topic:** In the catalog.
