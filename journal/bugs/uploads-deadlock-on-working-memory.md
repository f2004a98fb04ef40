# Uploads that ended during a pause of the catalog deadlocked their gateway

**How it showed.** 2,560 uploads asked for a checkpoint while the catalog was paused for 3.6 s, and
then ended. None had an answer 35 s later, and nor did a get on another connection.

**Cause.** A checkpoint that was being recorded held working memory until it was polled to its end.
Its upload waited for more of that memory, for the commit, and did not poll it meanwhile.

**Fix.** This is one of six bugs in the gateway's budget, which were mended together by [four rules](../../docs/design/credit.md#why-nothing-deadlocks).
The checkpoint goes on while the upload waits. Two other waits of that kind were found and removed: a
commit waited for a manifest's page, and a list for its own pages, each in memory that others need.

**Test.** `p5_g_uploads_that_end_while_their_checkpoints_are_recorded_get_their_answers` printed `an
upload got no answer` without the fix.

**Attempt to break it.** The script is right on the release program. On a full gateway, 1,536 ranged
reads at once of an object with deep manifests all ended within seconds, a sixth of them as busy.
The waits of a commit were only read.

**Cost.** A 256th of the budget is set aside for manifests, from 128 KiB to 4 MiB.

**Topic:** In gateways and the S3 front.
