# A disk that had turned read-only could not be read, and stopped repair

**How it showed.** After a file system was remounted read-only, no repair or move of its node's
groups ended. Two scripts have this name.

**Cause.** Files were opened for writing even to be read, and [one failed inventory failed the whole
repair](hung-disk-is-never-repaired.md).

**Fix.** Reads open files only for reading, and repair goes on without a holder that fails. Such a
node cannot be emptied, so an audit is begun at once to end its drain. `cluster remove` only warns
if it then cannot delete the folder.

**Test.** `p1_c_a_disk_that_has_turned_read_only_can_be_listed_and_read` printed `Disk(Os { code:
30, kind: ReadOnlyFilesystem, ... })`. Both scripts now exit with 0.

**Attempt to break it.** Both scripts passed on the release program. A node whose every call failed
with `EIO` was then named, replaced and removed, with nothing lost. Two disks of one group that
refused all writes had their chunks copied, but their move did not end, [as with two that
hang](two-sick-disks-hold-up-a-move.md).

**Cost.** None. That a node [did not start on such a disk](no-start-on-a-read-only-disk.md) was
mended later.

**Topic:** In the keeper and storage.
