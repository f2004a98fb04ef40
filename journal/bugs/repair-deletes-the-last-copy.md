# Repair deleted the last readable copy before it had written the new one

**How it showed.** One read of a single server's chunk failed once, while its disk was full. Repair
then destroyed the object.

**Cause.** The record that was marked as damaged was removed first, so that a restart would never
have to choose between two.

**Fix.** The new record is committed first, and only then is the old entry killed, with deletions
and compaction shut out meanwhile. A restart that finds both reads them, twice if need be, and keeps
one that is right. If the old entry cannot be killed, a later deletion of the chunk kills it first.

Of the same kind: one failed call during a start ended the process, or wrote a whole segment off. A
start now makes three attempts, and only the last may write anything off.

**Test.** `p1_b_a_copy_that_was_misread_outlasts_a_replacement_that_fails_at_any_step` printed
`Err(Missing), with 40960 bytes and a fault at step 1`.
`p1_b_of_a_damaged_copy_and_its_replacement_only_the_good_one_is_ever_found_again` and
`p1_b_one_error_during_a_start_costs_nothing` guard the rest. Without the reading of both records, the
first printed `Err(Damaged), with 40960 bytes at step 4`. With one attempt at a start, the second
printed `Input/output error`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. Four nodes then had some 1,600
chunks damaged, one node at a time and beside overwrites, and each was killed three times while it
was being repaired. No object was lost, no write failed, and nothing hung. Failing each call of a
single server's start in turn lost nothing either.

**Cost.** Replacing a damaged copy takes two syncs that no other replacement shares, where it took
one. A disk with a bad sector is scanned three times at each start.

**Topic:** In the keeper and storage.
