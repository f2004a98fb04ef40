# A put that followed a delete could get 304 for other bytes

**Found by** independent tests of the clients, and of the record of requests.

**How it showed.** A name was put, cached, deleted in a later second, and put again with a date no later than the first. That takes a put that is held up for 0.4 s, or a slow clock. `If-Modified-Since` then gave 304, and a range under `If-Unmodified-Since` gave the new bytes.

**Cause.** The tombstone kept the deleted version's date only if that was in the delete's own second. Its purge lost the date too.

**Fix.** A tombstone always keeps the date, and its purge hands that to the range's guard. The guard's date counts only while it is not in the future. We first cut it to the
present at the purge, but an independent test of that showed that the leader's own clock may be the fast one. Every new name in the range then got 412 for its own date, until the true time had caught up.

**Test.** `p4_a_a_put_that_is_dated_before_a_deleted_version_knows_of_that_ones_date`.

**Cost.** Seven bytes in each tombstone.

**Topic:** In the catalog.
