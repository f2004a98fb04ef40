# A node with no free block could not delete the groups that had left it

**How it showed.** After its drain, a node whose file system had been filled by another program kept
all 149 of its chunks.

**Cause.** It must save a group's epoch before it drops the group, and saving the superblock needed
a new file.

**Fix.** If there is no room for that, the superblock is overwritten in place. It holds its contents
twice, and the halves are written and synced in turn, so one is always whole.

**Test.** `p1_e_a_disk_with_no_free_block_drops_a_group_and_keeps_its_epoch` printed ``called
`Result::unwrap()` on an `Err` value: Full``. The script now exits with 0.

**Attempt to break it.** The script passed on the release program, and the order of the two writes
was read. A single server with no free block recorded damage in its superblock, was killed, and
started with that record. A power cut between the two halves was not tried.

**Cost.** None. It does not help on a file system that copies on write, or at the moment when the
superblock outgrows its pages.

**Still open.** On btrfs, a full node kept all 300 of its chunks after its drain, against promise 29.
[Its test](../../testing/known-bugs/promises/full-node-on-btrfs-cannot-drop-groups.py) is expected to fail, and gives no verdict without `mkfs.btrfs`.
The other case has not been shown. By reading, a node must have saved the epochs of some hundreds of groups for it, and it holds 24 at a time.

**Topic:** In the keeper and storage.
