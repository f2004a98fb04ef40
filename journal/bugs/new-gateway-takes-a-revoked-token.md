# A gateway that is being added takes a token that has just been revoked

**Status:** open. `5bd4df9f` has it too.

**Found by** [the model of a bucket](../one-model.md), and then staged on real processes, where five revoked tokens of five could read.

**Cause.** A revocation succeeds once every gateway *of the map* has confirmed it. A new gateway serves before a keeper has listed it, and learns of revocations only when it next
reads the map, within about a second. Its writes are refused meanwhile, by the shards.

**What could mend it.** A gateway that does not find itself in its map could read the map afresh before each request. One that does find itself either is told, or has a later map.
The gateway's own tests all run unlisted gateways, so they would need a roster. It has not been tried.

**Test.** [Its script](../../testing/known-bugs/guarantees/new-gateway-takes-a-revoked-token.py) is expected to fail.

**Topic:** In gateways and the S3 front.
