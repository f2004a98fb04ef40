# A revoked URL went on feeding followers, and following

**How it showed.** A chunked PUT was held open on a `--live` URL, which was then revoked. Bytes that it
sent afterwards reached its follower, and one that began later. Only its commit was refused. Likewise a
GET on a revoked `--follow` URL was given bytes that were written after the revocation.

**Cause.** A front checked a URL when a request began, and when a PUT's body ended. That was enough
while nobody saw a body before its commit, and a GET gave only what existed at its start. But a live
stream need never end, so revoking a leaked URL did not take its holder off the air.

**Fix.** Each live body has a task that checks its URL every second, against the front's cached settings,
and fails the body on a refusal. A check before each piece would be exact, but would stop every stream
while the root shard elects a leader, and would not end a writer that sends nothing. Expiry still ends no
request, or a broadcast would be cut when its URL's hour was up.

**Test.** `test_a_revoked_url_neither_feeds_followers_nor_follows`. Without the fix, both of its
followers time out.

**Cost.** A task and a timer for each live HTTP request. That was not measured.

**Topic:** In gateways and the S3 front.
