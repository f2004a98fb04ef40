# A new leader gave groups to a disk that kept failing

**How it showed.** After the lead changed hands, a node that had been drained for its disk got 172
chunks back, and the warning went.

**Cause.** Only the leader's memory said which process had been failing.

**Fix.** The map records that incarnation, and only another clears the mark.

**Test.** `p1_c_a_disk_that_has_recovered_gets_only_the_groups_that_no_other_can_take` printed `the
new leader has forgotten`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. Both keepers were then killed at
once, after the disk had recovered, and the warning was still there when one of them led again.

**Cost.** A new field in the cluster map.

**Topic:** In the keeper and storage.
