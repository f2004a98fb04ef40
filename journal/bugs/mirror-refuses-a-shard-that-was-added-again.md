# A mirror refused a source whose shard had been removed and added again

**Found by** an independent test of the mirror.

**How it showed.** A shard's size was changed in that way between two runs. The second said for good that the source had been recovered or replaced.

**Cause.** The lineage knew a shard only by its number, and the new shard lacked the old one's mark.

**Fix.** The unused bits of each mark have 14 bits of a checksum of the shard's key, which each creation draws anew. The mark of another creation counts as that of a removed
shard. Older gateways ignore those bits. One time in 16,383 they are equal, and the mirror refuses as before.

**Cost.** Two more bytes in a place for each shard.

**Test.** `a_shard_that_was_removed_and_added_again_is_not_taken_for_one_that_was_put_back`.

**Topic:** In the clients and commands.
