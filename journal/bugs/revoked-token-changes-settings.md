# A revoked token still changed settings

**Found by** an independent test of access.

**How it showed.** A token's holder sent a lifecycle rule just as the token was revoked. `revoke` succeeded, the owner saved an object, and then the rule committed and deleted that.

**Cause.** Only the router checked a command's token. Settings, mirrors' places and undo numbers were written by `Shard::swap`, which went round it.

**Fix.** The one function that sends a command now takes a `Sender`, and asks it before each attempt. Code that serves a client has only its router for that. Moves, restores, elections and the map each
have a sender that is private to them. We also found that a revoked token could have a refusal recorded, and could add rules to the map. Both are checked now.

A change that was committed before the revocation, and is not yet in force everywhere, is finished by the keeper.

**Test.** `s_6_no_change_of_the_root_commits_after_its_tokens_revocation`.

**Cost.** None that we know of.

**Topic:** In gateways and the S3 front.
