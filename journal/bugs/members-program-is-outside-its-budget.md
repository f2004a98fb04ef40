# A catalog member's program and indexes were outside its budget

**How it showed.** After 20,000 puts with long names, members with a `node.memory` of 32 MiB had held 50, 50 and 64 MiB.
Of that, 30 MiB were the program's own pages.

**Cause.** Three things were charged to nothing: the program with its allocators' slack, RocksDB's indexes and filters,
at about 2 bytes for each object, and raft-engine's index, with a record for each entry of the log.

**Fix.**

- `keelhaul catalog` takes 48 MiB off `node.memory` before it sizes anything, and refuses less than 64 MiB. To charge them
  to the budget would have filled the part that stream slots may have. `generate` adds 48 MiB to what it gave.
- Indexes and filters are partitioned, and kept in the cache. Files of earlier versions have no partitions, and would be read whole
  for each key, so theirs are pinned until compaction has rewritten them. The cache's default therefore has no cap now, and the
  buffers are a 24th of the budget each, where they were a 16th. Otherwise 256 MiB would have left a cache of 3 MiB.
- The log is kept for a member that is away only while its index fits a 24th of the budget.

With 80 MiB, the peak of the whole resident set was 53 MiB in writes and 65 MiB in 64 lists at once, in a debug build.

**What is left.** A member that copies a store needs every entry since the copy began. To trim those would make its copies fail for ever,
so the log's index may pass its share meanwhile. `keelhaul serve` is one process for all roles, and takes nothing off.

**Cost.** A store whose filters do not fit in the cache reads them from the kernel's. That was not timed.

**Tests.** `p5_l_a_member_stays_within_its_budget_and_its_cache` now bounds the whole resident set too.
`p5_l_the_stores_index_and_filters_keep_to_its_cache_and_hide_no_key` and
`p5_l_a_member_refuses_a_budget_that_its_program_would_exceed` are new.

**Topic:** In the catalog.
