# A late repeat of a restore's batch undid part of a later one

**Found by** an independent reading of the restore.

**How it showed.** It has not been seen. By reading, a feed's end could fall, so that the next put would overwrite an entry. A shared layout's
count of users could fall in the same way, so that its chunks would be freed too soon.

**Cause.** Batches write some rows more than once, and each checked only that the load was still under way.

**Fix.** Each batch raises a count in its range's guard, and checks the count before it. A run begins at a random count.

**Cost.** One more row in each batch.

**Test.** `late_repeats_of_a_restores_commands_cut_no_feed_short`.

**Topic:** In the catalog.
