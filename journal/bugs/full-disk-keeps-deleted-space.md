# A full disk of small objects stayed full after deletions

**How it showed.** Deleting 8% of a full disk's objects freed nothing. Nor did 30%, once another
file had taken the node's reserve.

**Cause.** Segments with under 10% of garbage were never compacted. With no reserve, only the
victims of the failed compaction had holes punched in them, which freed too little for it to
succeed.

**Fix.** When the room is needed, 1% is enough. After a compaction has failed for lack of room,
holes are punched in 32 further segments each time.

**Test.** `p1_e_deleting_a_few_of_a_full_disks_small_chunks_makes_room` and
`p1_e_deleting_makes_room_although_another_program_has_taken_the_reserve` both printed ``called
`Result::unwrap()` on an `Err` value: Full``. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. A single server on a file system
of 130 MB was then filled with objects of 900 bytes to 30 KB six times, and had a random quarter of
them deleted. In three rounds another file took every free block, and in each the server was killed
twice while it reclaimed. Every object read back, and a put of 1 MiB succeeded each time.

**Cost.** A nearly full disk may copy up to a hundred bytes to free one. With no reserve at all,
only whole pages of garbage can be freed.

**Topic:** In the keeper and storage.
