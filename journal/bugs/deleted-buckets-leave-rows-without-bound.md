# Deleted buckets left rows in the catalog without bound

**How it showed.** After 300 buckets had been made and deleted, a root shard had some 1,500 more keys.
A tenant could go on until the shard was full, and no delete would free that room.

**Cause.** Each name keeps its record, its revoked URLs and a closure in each range.
[None can safely be removed](../three-limits-that-stay.md), and nothing counted them.

**Fix.** The root shard counts the names that each tenant's buckets have had, and refuses a new one after
100,000. Counting only deleted ones would not do, since a tenant could make them all first.

**Test.** `o_50_the_rows_that_a_tenants_deleted_buckets_leave_are_bounded` printed `one more name gave
Ok(())` without the limit. It starts from a stored count that is two short of it.

**Attempt to break it.** On a debug build, 100,800 buckets were made through two gateways at once,
and exactly 100,000 succeeded. A repeat then still got its result, a delete freed no name, the
deleted name could be used again, and another tenant was not stopped.

**Cost.** A tenant that gives each job a bucket with a new name is stopped after 100,000 jobs, and must
use names again or move to another tenant. The root shard has one more row for each tenant. Old data
folders open as before. Their names are not counted, nor are those from before a restore. The bound is
loose: each name can keep up to 64 KiB of revoked URLs, though that takes 3,000 changes.

**Topic:** In the catalog.
