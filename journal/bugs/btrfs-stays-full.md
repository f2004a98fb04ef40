# A node on btrfs stayed full after most objects were deleted

**Found by** an independent test of the storage node.

**How it showed.** Seven objects of eight were deleted, and 32 MiB of objects still took 248 MiB.

**Cause.** One write of the heap has blocks of many chunks, and btrfs frees its extent only when nothing refers to any part of it.

**Fix.** On btrfs, the live blocks within 2 MiB of a new hole are written again, with the same bytes at the same place in the file. No record changes.

**Cost.** On btrfs only, up to 4 MiB of reads and writes for each new hole. The blocks after a file's last hole are left alone, since they may still be on their way to the disk. An extent also stays if the disk has no room for its live blocks.

**Test.** `the_room_of_deleted_objects_comes_back_though_their_neighbours_stay`.

**Topic:** In the keeper and storage.
