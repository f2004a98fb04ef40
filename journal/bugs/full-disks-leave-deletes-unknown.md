# Deletes ended as unknown once every storage disk was full

**How it showed.** Three new storage disks were filled by another program. A delete then ended as unknown.

**Cause.** A delete waits for [its mark](old-shard-passes-if-no-storage-node-has-its-marks.md), and the files for marks were made
and grown only when a mark came.

**Fix.** When a node starts, it gives both files 16 KiB more than its marks take, which is enough for all those of some fifty shards.
If it cannot, it warns and goes on. At first it filled them to their greatest size, which failed a test that an empty node takes under 64 KiB.

**Test.** Without the fix, `p1_e_a_disk_with_no_free_block_keeps_its_first_marks` failed with `Full`. The script passed unchanged.

**Cost.** Each storage folder takes 32 KiB more. Old folders still open. By reading, it does not help on a filesystem that
copies on write, nor on a disk that was already full when this program first started on it.

**Attempt to break it.** Folders of the old program were opened by the new one, and the disks then filled. Deletes were confirmed, also after a power cut and a
start on the full disks. The marks in the padded files still had a shard on old copies refused. That build set more room aside than this one does, and a moment earlier in the start.
With 32 KiB, the script passed unchanged again. On three full disks, deletes were confirmed after each of five restarts of all the shard's members,
after the storage nodes were killed, and after they lost power. A shard on old copies was then refused.

**Topic:** In the catalog.
