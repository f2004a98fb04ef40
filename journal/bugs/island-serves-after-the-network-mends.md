# An island served on after the network had mended

**Status:** fixed, but for an island that has the root shard and is still cut off. [A later fix](island-with-the-root-serves-reads.md) narrows that.

**How it showed.** An independent test of the admitted limits abandoned the root, a gateway and two of five storage nodes. Half a
minute after they could reach the others again, the old gateway gave stale reads and confirmed a put.

**Cause.** Contact with the root was enough for a gateway, whatever else it met.

**Fix.** A gateway asks each storage node in turn, and stops for good once two failure domains have refused it for a later
generation.

For an island that is still cut off, a gateway has two leases of 90 s, which a recovery waits out: one from the root, for every
request, and one from half of the storage nodes, for writes. An island with both is a working cluster. It could be stopped only by
refusing the recovery, and to the recovery it looks like a site that has burnt down, for which backups exist. An island with only the
root looks like a cluster that is down to its last copies, which must be readable.

An independent test found two mistakes in the second lease. It counted only nodes, so the loss of one large machine stopped all
writes: half of the domains now do too. And a gateway had it unasked at its start: writes now wait for a first answer. Buckets and
their settings do not need it.

**Cost.** A gateway may dial one storage node every two seconds, and asks half of them every 30 s. A cluster that has lost over half
of its storage nodes and domains takes no write after 90 s, until those are back, given up or outnumbered.

**Tests.** `s_6_a_gateway_stops_serving_for_a_revocation_that_a_shard_has_or_without_half_of_the_storage`, and
`a_gateway_that_still_has_its_root_stops_once_it_meets_a_later_generation`.

**Topic:** In gateways and the S3 front.
