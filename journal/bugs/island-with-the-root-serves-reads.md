# An island that had the root served reads, and changed buckets

**Status:** fixed, but for an island that also has half of the storage nodes or of their domains. [No design stops that one](../limits-of-any-design.md#an-island).

**Found by** an independent test of the admitted limits.

**How it showed.** A recovery abandoned the root, a gateway and two of five storage nodes. While they stayed cut off, that gateway gave stale reads.

**Cause.** Only changes of objects needed [the lease from half of the storage nodes](island-serves-after-the-network-mends.md), so that last copies could be read.

**Fix.** Every request but an operator's needs it. A recovery that retires over half of the storage nodes and of their domains thus overlaps every lease.
We considered letting a whole catalog stand in for the storage nodes. But a restore from a backup may abandon all of it, as in that very test.

**Cost.** With over half of the storage nodes and of their domains down, reads fail after 90 s even if a copy is left, and at once at a gateway that starts then.
They work again once those nodes are back, given up or outnumbered.

**Test.** `s_6_a_gateway_stops_serving_for_a_revocation_that_a_shard_has_or_without_half_of_the_storage`. The simulator now excuses only the island that is left.

**Topic:** In gateways and the S3 front.
