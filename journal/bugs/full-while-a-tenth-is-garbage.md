# Uploads failed with `StorageFull` while a tenth of each disk was garbage

**How it showed.** On disks that were 89% live, 3 of 170 overwrites were refused.

**Cause.** Garbage of 15% of the live bytes was let lie until the disk was full, by when writes were
being refused.

**Fix.** Garbage is also reclaimed as soon as there is more of it than there is room left.

**Test.** `p1_e_garbage_goes_before_the_disk_is_full` printed `after 5 overwrites, left: Full,
right: Good`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. The rounds of filling, deleting
and killing in [the other attempt](full-disk-keeps-deleted-space.md) ran on this code too, and
lost nothing. The cost of the extra copying was not measured.

**Cost.** Disks that are more than about three quarters full reclaim sooner, and so copy more.

**Topic:** In the keeper and storage.
