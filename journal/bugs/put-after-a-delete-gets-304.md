# A put that followed a delete could get 304 for other bytes

**Found by** independent tests of the clients, and of the record of requests.

**How it showed.** A name was put, cached, deleted in a later second, and put again with a date no later than the first. That takes a put that is held up for 0.4 s, or a slow clock. `If-Modified-Since` then gave 304, and a range under `If-Unmodified-Since` gave the new bytes.

**Cause.** The tombstone kept the deleted version's date only if that was in the delete's own second. Its purge lost the date too.

**Fix.** A tombstone always keeps the date, and its purge hands that to the range's guard. A date that is still to come is cut to the present there, or one fast clock would spoil the dates of every new name in the range.

**Test.** `p4_a_a_put_that_is_dated_before_a_deleted_version_knows_of_that_ones_date`.

**Cost.** Seven bytes in each tombstone.

**Topic:** In the catalog.
