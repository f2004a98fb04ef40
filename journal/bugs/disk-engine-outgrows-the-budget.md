# A storage node's disk engine was outside its memory budget

**How it showed.** Under 480 uploads of 100 to 600 KiB at a time, a storage node with a budget of 32
MiB grew by 41 to 45 MiB. This is a part of X20 of the list of promises.

**Cause.** Its buffers for small chunks and for the heap had fixed sizes, of about 56 MiB in all, and
were charged to nothing.

**Fix.** They are sized from the budget, an eighth of it from 8 to 56 MiB, and set aside from it when
the store opens. They come out of the half that [the index](index-outgrows-the-budget.md) could
take, so a full node has as much for connections and slots as before.

Less than 8 MiB would not do, since a run of the heap that is still filling could then hold all the
room that the next appends wait for. A budget under 32 MiB, which neither `generate` nor the default
ever gives, is refused at the start and by `--check`.

The table of open chunks was [charged later](open-chunks-outgrow-the-budget.md).

**Test.** `p5_l_a_storage_nodes_write_buffers_stay_within_its_budget` printed `it grew by 37 MiB`
without the fix, and 23 with it.

**Attempt to break it.** On a debug build, three commands uploaded 900 files of 1 byte to 12 MiB, with
copies and with coding, while one node was paused again and again. No upload hung or failed, and the 300
that were read back after a kill of every node were right. With a budget of 32 MiB that node grew by 21
MiB at most, and with 16 by 13. **With 8 MiB it grew by 14,** so budgets under 32 MiB are now refused. Without
that, `p5_l_a_budget_that_could_not_be_kept_is_refused` printed `8 MiB were taken`.

**A second attempt.** `--check` refuses 31 MiB and takes 32, and `keelhaul serve` refuses 8 MiB for its storage node
with the same message. At 32 MiB, three nodes took 18,000 paused uploads at once, and saved them all. They held 25 MiB
at most, of which 5 when idle.

**Cost.** The index has room for up to 1.2 million chunks fewer: for 2 million at 256 MiB, where it had
2.7. Below 448 MiB the buffers are smaller, so in a burst more small chunks are written twice, and fewer
share a sync. That was not timed. A node that was given under 32 MiB no longer starts.

**Topic:** In the keeper and storage.
