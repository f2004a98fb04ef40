# Deletes ended as unknown once every storage disk was full

**How it showed.** Three new storage disks were filled by another program. A delete then ended as unknown.

**Cause.** A delete waits for [its mark](bug-old-shard-passes-if-no-storage-node-has-its-marks.md), and the files for marks were made
and grown only when a mark came.

**Fix.** A node fills both files to their greatest size when it starts. If it cannot, it warns and goes on.

**Test.** Without the fix, `p1_e_a_disk_with_no_free_block_keeps_its_first_marks` failed with `Full`. The script passed unchanged.

**Cost.** Each storage folder takes 512 KiB more. Old folders still open. By reading, it does not help on a filesystem that
copies on write, nor on a disk that was already full when this program first started on it.

**Attempt to break it.** Folders of the old program were opened by the new one, and the disks then filled. Deletes were confirmed, also after a power cut and a
start on the full disks. The marks in the padded files still had a shard on old copies refused. That build set the room aside a moment earlier in the start than this one does.
