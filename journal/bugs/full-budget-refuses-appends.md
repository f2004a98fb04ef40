# A storage node whose budget was full of pages refused the appends that held them

**How it showed.** `p5_g_many_appends_get_through_a_tiny_budget` failed in CI with `Busy`. With
`TOKIO_WORKER_THREADS=32` and six copies at once, it failed 42 times in 200.

**Cause.** [The table of open chunks](open-chunks-outgrow-the-budget.md) and the index grew through
`Budget::set_aside`, which is for use before a process serves, and stops at 90% of the budget. Pages go to 89%, or
further for small requests, and a step of the table is just over 1%. So on a full node of any size, an append could be
refused for want of the memory that it was about to free. Slots could likewise leave the tables too little under the
ceiling on overhead. A breaker had seen this by reading, and it had been taken for a cost.

**Fix.** Both grow through `Budget::grow_table`, whose ceiling is above all that pages can fill, and whose ceiling on
overhead is 14% above that of slots. Their own bounds are unchanged. Nothing else calls `set_aside` while it serves.

**Test.** `p5_g_pages_that_fill_the_budget_do_not_stop_the_appends_that_would_free_them` printed
`Err(Busy("there is no memory for open chunks")) beside 76 pages` without the fix, and
`Err(Busy("there is no memory for the index just now"))` with only the table mended. The test that first failed is
unchanged, and passed 500 times in 500 with 32 threads and four copies at once.

**Cost.** While the tables and slots together hold over 78% of the budget, a new link is refused as busy.

**Attempt to break it.** Nothing broke. The test that first failed passed 400 more times, 100 of them on one busy core. The rest was
read, and not run. That test's table needs under 9% of its budget, and no other `Busy` is within its reach. Tables at 86% still leave 3% for
pages, and a stream needs only one. No other memory that was newly charged to a budget is taken while its process serves.
An append can still be refused for a moment if slots are at their ceiling and the index and the table together then grow by over 14%.

**Topic:** In the keeper and storage.
