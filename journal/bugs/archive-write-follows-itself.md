# A write in the archive named itself as the one before it

**Status:** fixed.

**Found by** the simulator, in one of twelve histories with only rollbacks, once every start of a witness brought a snapshot.

**How it showed.** After every disk of the catalog was destroyed, `recover` said that a shard lacked confirmed writes. It had lost all of them since one restart of the leader.

**Cause.** Two witnesses can sync a write's note before a slow leader has applied the write. The next entry then says that the archive has that write, and that
the log need only be read from the index before it. A new leader read from there, and sent the write again, as following itself. That link replaced the true one.
It was confirmed by watching the frames that storage nodes wrote in the failing history: one had the same mark twice.

**Fix.** A new leader inherits only the writes after the archived one. `recover` now also says where a log breaks.

**Test.** `p1_a_write_that_was_archived_before_it_was_applied_is_not_inherited`.

**Topic:** In the keeper and storage.
