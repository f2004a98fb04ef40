# A gateway that lacked a shard kept its transfers, and ignored quotas

**Found by** an independent test of live uploads, and an independent check of a record against the promises.

**How it showed.** With one gateway cut off from one shard, a pipe's upload timed out, a slow download lost its replaced version, and a quota was passed without bound. The clients had a sound gateway too.

**Cause.** Checkpoints, renewals and news of quotas need a shard only in the background, where failures were retried for ever.

**Fix.** When such a call is slow, the gateway asks another which shards it reaches. If the trouble is its own, the request ends as `Unavailable`, and the client moves.
Ending it at any failure was tried before, and lost pipes in a pause of the whole catalog. Live uploads had that cost, and no longer do.

**Cost.** A new request between gateways, and a flag in the hello. Without that flag, an independent test had sound downloads cut at a gateway's own front, which cannot move.
Such a download then [lost a replaced version](only-gateway-cannot-renew-a-version.md).

**Test.** `o_79_a_download_leaves_a_gateway_that_cannot_keep_its_version`, `o_79_a_pipe_leaves_a_gateway_that_cannot_record_its_checkpoint` and
`o_141_a_gateway_that_alone_lacks_the_root_adds_nothing_under_a_quota`.

**Topic:** In gateways and the S3 front.
