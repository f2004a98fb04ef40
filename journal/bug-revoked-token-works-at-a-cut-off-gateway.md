# A revoked token still works at a gateway that is cut off from the root shard

**Status:** open. No fix has been tried.

**How it showed.** `admin revoke` exited with 0. Fifteen seconds later the token replaced 10 of 20
objects through such a gateway: those of the shard that it could still reach. This is X27 of the
list of promises, against promise 125.

**Cause.** Gateways learn of revocations only from the root shard, and the command does not wait for
them.

**Fix.** None yet. The gateway cannot know, and must go on serving the other shards. The fix that is
left to try is for the command to wait until every gateway has the new policy, and otherwise to fail
and name those that do not.

**Test.** `testing/known-bugs/promises/revoked-token-works-at-a-cut-off-gateway.py`, which is
expected to fail.
