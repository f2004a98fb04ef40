# What a failed write left on a cut-off node counted as a chunk that is short

**Found by** `p1_c_copies_beside_a_cut_off_node`, once, on overloaded cores.

**How it showed.** For two minutes, `under_replicated_chunks` counted one chunk that only the cut-off node had.

**Cause.** A saved chunk has two copies, so this was the leftover of an attempt that had failed. Repair copies such a chunk at once
if it can, and otherwise deletes it when it is older than `grace`, which is two minutes. The report asks the catalog about short
chunks only if the cluster would otherwise be healthy, and beside a cut-off node it is not. A new test sets that scene on purpose;
the first run itself was not repeated.

**Fix.** An unhealthy cluster's report asks about lone copies too, for up to 2 s.

**Cost.** Such a report can take 2 s longer beside a dead shard.

**Test.** `what_failed_writes_leave_on_a_cut_off_node_is_not_counted_as_short`.

**Topic:** In the keeper and storage.
