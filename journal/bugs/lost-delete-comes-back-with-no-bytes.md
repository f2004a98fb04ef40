# A recovery that loses a delete lists the object again, with no bytes

**Status:** fixed. [The archive](../archive-of-the-log.md) has since replaced the successions.

**Found by** reading, as what was left of [the fix for a lost overwrite](recovery-leaves-neither-version.md).

**How it shows.** An object is deleted, and its bytes are collected. Its shard is put on copies from before the delete, and recovered. The name is listed, reads of it fail,
and the status names it as lost. No bytes are gone but those that their owner deleted.

**Cause.** The keeper leaves a succession only for a name that still has an object. With what is stored now, a load cannot tell these missing bytes from a real loss.

**What was tried.** In [the patch](../patches/successions-of-deletes.patch), a name with no object gets a succession with an empty record, and the load drops an object whose layout that one freed.
With it the script below passes. So did the 34 tests of recoveries, 19 of the keeper's, and 12 histories of the simulator's rollbacks.

It still needs:

- A new storage format. An older program fails to decode an empty record, and so could not recover such a cluster.
- Tests of buckets that keep versions, where it puts a marker in the object's place, and a report that counts the names which it drops.
- A measure of its cost. Deletes would share the log's room with overwrites, whose successions are the ones that save data.

**Test.** Its script is expected to fail.

**Topic:** In the catalog.
