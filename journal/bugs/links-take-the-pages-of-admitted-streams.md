# Links that were dialled late took the pages of admitted streams

**How it showed.** Stalled streams filled a gateway that had just started. It then dialled its 24
storage nodes, and 92 of 96 admitted uploads timed out waiting for credit.

**Cause.** A link took its memory when it was dialled, with no ceiling, so links and slots together
passed the ceiling for first pages.

**Fix.** This is one of six bugs in the gateway's budget, which were mended together by [four rules](../../docs/design/credit.md#why-nothing-deadlocks).
A gateway pays for a link to each node of the map before it admits a client, and keeps that memory
while the link is closed. It opens no more links to storage nodes than it has paid for. If nodes are
added while it is full, its links take turns until there is room.

**Test.** `p5_g_links_that_are_dialled_late_leave_admitted_uploads_their_pages` printed `an upload got
no answer` without the fix.

**Attempt to break it.** A shard and 15 storage nodes were added while stalled streams filled a
gateway of 32 MiB. All 96 admitted uploads were saved, and none of 4,323 small gets failed.
`p5_g_nodes_that_are_added_to_a_full_gateway_share_the_links_that_it_has_paid_for` keeps a smaller
scene of that kind.

**Cost.** 320 KiB for each storage node and 160 KiB for each catalog member are no longer free for
streams while those links are idle, up to half of the budget. They count as overhead in the metrics.

**Topic:** In gateways and the S3 front.
