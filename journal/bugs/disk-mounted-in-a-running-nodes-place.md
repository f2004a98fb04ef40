# A disk that was mounted in a running node's place went unnoticed

**How it showed.** An independent test of the storage node detached a disk with `umount --lazy`, and mounted an older copy there. The node ran on, on the
detached disk, and the status stayed healthy. After three such swaps and a restart, the later objects were gone.

**Cause.** The node compared only the number of its folder's inode, and the root of every ext4 file system has the same. Catalog members were right.

**Fix.** It compares the device too. That costs nothing.

**Test.** `p1_h_a_storage_node_stops_when_another_disk_is_mounted_in_its_place`.

**Topic:** In the keeper and storage.
