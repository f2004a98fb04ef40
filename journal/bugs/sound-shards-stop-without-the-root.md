# Sound shards stopped serving after 90 s without the root

**Found by** an independent check of a record against the promises. It was a regression of [the gateway's lease](cut-off-gateway-took-a-revoked-token.md).

**How it showed.** With only the root's members down, every request failed after 100 s.

**Cause.** Only the root could renew the lease that bounds how long a missed revocation goes unnoticed.

**Fix.** All the other nodes together can renew it too. Every storage node must vouch that it knows of no later revocation. Every other gateway must be cut off too, and have the same last revocation and the same roster.

**What cannot be mended.** If a gateway is silent too, it may be beside the root, revoking a token. Nothing that this gateway hears tells that from an outage, so it cannot both serve through every outage and stop within a stated time of every revocation.
It stops. A silent storage node may likewise be the start of a recovery.

**Cost.** In such an outage, each gateway dials each other about every 30 s. It is a new request between them.

**Test.** `o_79_other_shards_serve_beyond_the_lease_without_the_roots_machines`.
What was left has [since been mended](../gateway-standing.md), at the cost that is named above.

**Topic:** In gateways and the S3 front.
