# Uploads failed because a full storage node refused their gateway's second link

`p5_g_more_uploads_may_pause_than_storage_nodes_can_keep_open` failed in 5 runs of 19 on two cores, with up to 381 of its
3,000 uploads ending as `Unavailable`.

**Cause.** A gateway dials each of its two links to a node when that link is first needed. The requests on one had filled
the node's budget, so the node refused the other as `Busy`. The gateway took any failed dial for a node that is down, and
failed every write that waited for the link. All three nodes had room again within 0.3 s. Which change made the race
likelier was not found.

**Fix.** A dial that is refused as `Busy` is repeated for as long as a handshake may take, and its requests wait.

**Topic:** In gateways and the S3 front. A storage node that refuses a link as busy is not down.
