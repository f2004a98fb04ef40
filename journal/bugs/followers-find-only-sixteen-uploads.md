# Followers found only 16 of a name's live uploads, and waited longer than they had asked

**Found by** an independent reading of the specification against the promises.

**How it showed.** Of 40 live uploads of one name, the latest ended one after another. After the sixteenth, a follower got the old object. And while a resting upload lay behind a newer object, each follow took 2 s, though it had asked for no wait.

**Cause.** [The roster](rival-hides-a-live-upload.md) forgot an upload to make room. A challenge had no date, so each follower had to count the 2 s by itself.

**Fix.** An upload that makes room gets a record of its own, with its rank. A follower scans those if no listed upload goes on. They are not challenged, and record a checkpoint every 10 s.
A challenge is stamped by the shard's clock. A follower waits for its answer only within its own wait, and otherwise goes by that stamp.

| Not built | Why not |
|---|---|
| A roster without a bound | Each start makes every upload answer, and each answer makes every gateway read the whole roster. |
| To refuse the seventeenth | Sixteen hung writers would shut out their replacement. |
| A forgotten upload lists itself again when there is room | Followers would miss it meanwhile, and its order would be lost. |

**What cannot be mended.** A dead gateway and a slow one look the same until time has passed. So a follower with no wait that comes within 3 s of a challenge may be given a dead upload, though never in place of an object that was saved since.

**Cost.** New fields and records in the catalog's format. A follower with no wait gets the saved object until an overtaken upload's next bytes have been recorded.

**Tests.** `o_163_the_latest_of_any_number_of_live_uploads_is_followed` and `o_163_a_follow_that_asks_for_no_wait_does_not_wait_for_a_resting_writer`.

**Topic:** In the catalog.
