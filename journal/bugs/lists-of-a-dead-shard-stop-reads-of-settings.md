# Watches of a dead shard stopped reads of sound ones

**Status:** fixed.

**How it showed.** An independent test of the transport paused a shard beside 100 watches. GETs by URL of other shards' names failed.

**Cause.** Lists and watches hold the memory for lists while they wait for a shard. Reads of a bucket's settings, which a front needs
twice a second, queued for the same memory.

**Fix.** Settings have their own. All else that uses the memory for lists needs every shard.

**Cost.** Lists have an eighth less memory.

**Test.** `p4_a_lists_that_wait_for_a_dead_shard_hold_up_no_read_of_settings`.

**Topic:** In gateways and the S3 front.
