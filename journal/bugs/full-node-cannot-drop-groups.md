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

**On btrfs** a full node still kept all 300 of its chunks after its drain, since there even an overwrite needs a free block.
So do the entries that mark chunks as deleted, and the catalog's marks. The folder now has eight files of *ballast*, which together
take a 1,024th of the store, from 1 to 64 MiB. When any write but that of a new chunk finds no room, one is removed and the
write is tried again. That also covers a superblock that outgrows its pages. They are made again within a minute of there being room.

They are eight, and not one, because whatever filled the disk may take the freed room too. They hold noise, because zeros would
be compressed, and are separate files, because btrfs frees no part of an extent. Turning copy-on-write off for the folder
would work only on btrfs, and only for new files.

With the ballast, the same node on a real btrfs was emptied. The test is
`p1_e_a_full_disk_that_copies_on_write_drops_groups_and_keeps_its_ballast_from_new_chunks`, on the simulated disk.
A program that takes every freed block at once, eight times, still stops deletions until it gives room back.

**Topic:** In the keeper and storage.
