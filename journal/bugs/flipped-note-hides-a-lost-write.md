# A flipped bit in a note hid a lost write

**Found by** an independent test of the catalog.

**How it showed.** With one witness away and a bit flipped on another, a rolled-back shard served an old version.

**Cause.** A file of notes that failed its checksum was taken for a torn save, and gave way to the one before.

**Fix.** Each save writes its edition twice, in separate pages, and a start takes the latest that is whole anywhere. To count a node with a bad file as
silent would cover more, but a torn save would then need an operator after an ordinary power cut. Damage to both copies still counts as an
old disk. So does damage to an edition of over 80 KiB on a full disk, which has room for one copy.

**Cost.** A note writes twice the bytes, usually 8 KiB for 4, with the same one sync. The storage format is 5.

**Test.** `a_torn_save_leaves_the_one_before_it_and_a_flipped_bit_does_not`.

**Topic:** In the keeper and storage.
