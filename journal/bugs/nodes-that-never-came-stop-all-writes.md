# New storage nodes that were not up yet stopped all writes

**Found by** an independent test of the gateway's leases. It was a regression.

**How it showed.** A roster added four nodes that were not running to three that held everything. After 90 s every write was refused.

**Cause.** A gateway must hear from half of the storage nodes, and counted all that the map lists.

**Fix.** A node that has never answered a keeper, and is in no group, counts on neither side. So such nodes can no longer keep an island serving either.

**Cost.** None.

**Test.** `nodes_that_have_never_answered_and_have_no_group_do_not_count`.

**Topic:** In gateways and the S3 front.
