# A gateway that was cut off took a revoked token for ever

**Status:** fixed.

**How it showed.** An independent test of the admitted limits. A gateway had lost the root shard and the other gateway. A minute
after the revocation, new connections with the token read and replaced objects of another shard.

**Cause.** Hearing from half of the storage nodes was enough to go on serving, whatever they knew.

**Fix.** The map says which revision of the policy last revoked something. A storage node that has a later one than the gateway's
no longer counts as contact. Comparing the maps' epochs would have stopped every gateway that missed the last change before an
outage of the root.

It refused only new requests at first, so open uploads and follows went on. It now ends its connections too.

That left a gateway which is cut off together with half of the storage nodes. It cannot know, so a gateway now serves for only 90 s
after it last read the map from the root.

**Cost.** Such a gateway serves nobody, even one that was told of the revocation directly. An outage of the root shard that lasts
over 90 s now stops every name, and every open transfer. Ending those [killed resting uploads](lapsed-lease-kills-resting-uploads.md), so they are now held still.

**Tests.** `s_6_a_gateway_that_has_missed_a_revocation_stops_serving`, and
`s_6_a_gateway_stops_serving_for_a_revocation_that_a_shard_has_or_without_half_of_the_storage`.

**Topic:** In gateways and the S3 front.
