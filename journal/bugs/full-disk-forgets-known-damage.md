# A full disk forgot damage that it had found

**How it showed.** Storage nodes with no free block found 600 objects damaged, and restarted. Once the objects that they
remembered had been deleted, the cluster was healthy with 529 that it had known to be lost.

**Cause.** [The list of damage](restart-forgets-known-loss.md) could not outgrow the superblock's pages, so its save failed.
By reading, whatever was beyond the list's limit of 10,000 was forgotten in the same way.

**Fix.** A list that does not fit is cut, and the superblock says that there is more. A node that starts on that reads all its chunks
at once, even if scrubbing is off, and the cluster is unhealthy until it has. Another restart meanwhile begins that again.

**Test.** Without the fix, `p1_h_damage_that_a_full_disk_cannot_list_counts_after_restarts_until_it_is_found_again` printed
"only 0 are remembered". The script passed unchanged. No test reaches the limit of 10,000.

**Cost.** After such a restart the cluster is unhealthy for a whole scrub, which is a day and a half for a terabyte at the default
`scrub_rate`. The superblock and a node's status have a new field. Old folders still open, and an old program ignores it.

**Attempt to break it.** The script still passed with scrubbing off, the disks left full, and a second kill 1.5 s after the first restart.

**Topic:** In the keeper and storage.
