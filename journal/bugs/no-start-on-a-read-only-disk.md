# A storage node did not start on a read-only disk

**How it showed.** Two disks were lost, and the node with the last copies was restarted after its
file system had turned read-only. It stopped at once, and no object could be read. It has no script.

**Cause.** A start opened every file for writing, and synced it.

**Fix.** If the disk refuses that as read-only, the store is opened only to be read. What it finds
has not been synced, so the node is failing for as long as the process lasts, and confirms no seal
and no epoch, even one that would need no write. It writes nothing even if the disk is mounted for
writing again.

**Test.** `p1_c_a_node_starts_on_a_read_only_disk_and_gives_the_last_copies` printed `keelhaul:
storage-0 stopped`, and `p1_c_a_store_that_opens_on_a_read_only_disk_reads_and_vouches_for_nothing`
printed `Io(Os { code: 30, kind: ReadOnlyFilesystem, ... })`.

**Attempt to break it.** On a debug build, all three nodes were killed during an upload. Two started
on read-only mounts, and the third on an empty disk. All objects read back. Nodes were then added,
one of the two was restarted and the other's disk made writable again, and both were removed. All
393 objects read back with the third node killed too.

**Cost.** None. A disk that fails every sync with another error still stops the start, until it is
mounted read-only.

**Why a disk that fails every sync may stop the start.** The node is then down, which every promise allows for.

**Topic:** In the keeper and storage.
