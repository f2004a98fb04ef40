# Putting the latest folders back stopped a shard that had lost nothing

**Found by** an independent test of the catalog.

**How it showed.** Two shards were started on old copies. The root stopped. The other had had no write since, and opened. With every latest folder back, that one stopped for good.

**Cause.** An opening replaced the notes with those of a new reign, and any unknown reign counted as a loss.

**Fix.** A reign records whether its opening changed anything but the list of reigns. Notes, and the marks that gateways are given, pass over the last reigns that have no other write.
A copy that has taken any write, even one of the keeper's, still outdates the other folders, which then do lack it.

**Cost.** One more number for each reign in a shard's history. Older reigns have none, and count as having written.

**Test.** `a_copy_that_has_opened_and_written_nothing_does_not_stop_the_latest_folders`.

**Topic:** In the catalog.
