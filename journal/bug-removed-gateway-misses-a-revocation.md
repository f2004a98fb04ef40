# A gateway that is removed while it is cut off misses revocations

**Status:** open. It is what is left of [a wider bug](bug-revoked-token-works-at-a-cut-off-gateway.md).

**How it showed.** A gateway was cut off from the root shard, taken out of the topology, and left
running. `admin revoke` exited with 0, and five seconds later that gateway took the token.

**Cause.** Only the gateways of the map are told of a revocation. This one is still in its own copy of
the map, so it does not know that it is told nothing.

**Fix.** None has been tried. The map could keep a removed gateway among those to tell, until a keeper has
heard from it that it knows of its removal. One that is silent cannot be told from a machine that is
gone, so an operator would have to give it up by name. Today's `--give-up` will not do, since it also
accepts lost objects. A check in `apply` alone would not do either, since a keeper also enrols the
roster in its config.

**Test.** `testing/known-bugs/promises/removed-gateway-misses-a-revocation.py`, which is expected to fail.
