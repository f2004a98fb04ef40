# A resting upload died in a long outage of the root shard

**Found by** an independent test of the fixes to revocation. It was a regression of [the gateway's lease](cut-off-gateway-took-a-revoked-token.md).

**How it showed.** The root was paused for 130 s while a pipe's upload had nothing to send. The upload failed. A live one timed out "waiting for the checkpoint".

**Cause.** After 90 s without the root, a gateway treated every token as bad, and ended its connection. The client then had to begin a new attempt, which its timeout covers.

**Fix.** A token that is in doubt is not a bad one. The gateway refuses new connections and requests as before, and *holds* open streams: the transport hands over no block, and gives no room for one.
A request that waits for a write, and a follow whose upload has been committed, wait too. When the root answers, the gateway first ends what the new map revokes, and only then lets the rest go on.
That also closes a gap of up to a second, in which a gateway that had just regained the root took tokens by its old list.

**A first attempt** let streams go as soon as the root answered anything. Its own test then saw a revoked upload's bytes taken, 47 ms before the map came.

**Not taken.** To stop polling the requests' tasks. They hold permits of the root's queue, which the renewal of the lease needs.

**Cost.** A revoked token's streams keep their slots while they are held. A transfer that has bytes to move waits for its timeout, unless its client heeds that the gateway is cut off, as ours do.
A resting upload whose connection is lost or whose token expires during the outage still has only its timeout.

**Tests.** `p5_j_resting_transfers_outlast_an_outage_of_the_root_that_is_longer_than_the_lease` and `s_6_a_gateway_that_has_missed_a_revocation_moves_no_byte_for_that_token`.

**Topic:** In gateways and the S3 front.
