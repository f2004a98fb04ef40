# A gateway that is being added took a token that had just been revoked

**Found by** [the model of a bucket](../one-model.md), and then staged on real processes, where five revoked tokens of five could read. `5bd4df9f` has it too.

**Cause.** A revocation succeeds once every gateway *of the map* has confirmed it. A new gateway serves before a keeper has listed it, and learned of revocations only when it next
read the map, within about a second. Its writes were refused meanwhile, by the shards. The same held for a gateway that had been left out of the roster, and for a moment after
a gateway had been listed: the map that listed it was looked at for revocations only once a second.

**Fix.** Each request is checked against the gateway's latest map. A gateway that this map does not list first reads the map afresh. One that it lists has been told of every later
revocation. Refusing all requests until it is listed would be simpler, but a gateway could then not be added while the keepers are down.

**Test.** `s_6_a_gateway_that_is_not_in_the_map_takes_no_request_after_its_tokens_revocation`. Without the fix, its revoked token is told `NotFound`.

**Cost.** Each request to an unlisted gateway costs one read of the root shard, and those of one moment share it. Streams that are already open there still end only within a second or two (O-3).

**Topic:** In gateways and the S3 front.
