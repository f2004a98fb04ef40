# A revoked token still worked at a gateway that was cut off from the root shard

**How it showed.** `admin revoke` exited with 0. Fifteen seconds later the token replaced 10 of 20
objects through such a gateway: those of the shard that it could still reach. This is X27 of the
list of promises, against promise 125.

**Cause.** Gateways learnt of revocations only from the root shard, and the command did not wait for
them.

**Fix.** The gateway that commits a revocation tells it to every other gateway of the map, which ends
the token's connections before it confirms. Each keeps what it was told until it has read the map
again. If one does not confirm within five seconds, the command fails, says that the revocation is
recorded, and names it. A refused connection is not taken for a dead gateway, since a firewall can
refuse too. A gateway that starts reads the map first. One that the map does not list is told nothing,
so it serves only while it reaches the root shard.

Two races went with it: a connection that was in its handshake kept its rights for up to a second, and
an `--undo` that was under way could undo the revocation of its own token. Both were found by reading,
and no test forces them.

S3 keys that come of a token act through that token's connections, so they end with it. `presign
--revoke` needed nothing, since a front that cannot read a bucket's settings refuses within half a
second. Token keys are files on each gateway, which no partition holds back, and `rotate` claims only
to have written them.

**Test.** `s_6_a_revocation_reaches_a_gateway_that_is_cut_off_from_the_catalog` printed `the revocation
succeeded, and a gateway takes the token` without the fix. The other three tests in
`security/revoking.rs`, for a paused and a dead gateway, an unlisted one and the operator's own token,
failed too. The script now exits with 0.

**Attempt to break it.** Tokens and subjects were revoked while a gateway was cut off from the root,
from its peer too, in one direction, paused, restarted or dead. In all 14 runs, either no gateway
took the token afterwards, or the command failed and named that gateway. The case in the last
sentence below was found by reading, and is not covered by those runs.

**Cost.** While any gateway is down, `admin revoke` fails after five seconds, though the revocation is
in force wherever it can be. Gateways must reach each other's ports, as the guide to planning already
asked. An unlisted gateway does not serve through an outage of the root shard. One that is taken out of
the topology while it is cut off cannot know, which was [fixed later](removed-gateway-misses-a-revocation.md).

**Topic:** In gateways and the S3 front.
