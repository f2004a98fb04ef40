# Thousands of resting live uploads delayed another's flush

**Found by** an independent test of the transport.

**How it showed.** Beside 5,000 followed uploads that rested, a flush took hundreds of milliseconds to reach its follower.

**Cause.** Each followed upload keeps a request waiting at all three replicas, and a link has room for 3,072. [An earlier fix](followers-stall-beside-a-sound-upload.md) kept a sixth for uploads that have
grown within a second, and the first script has passed since. With 2.3 s between flushes, the bug was still there: three of nine took 64, 150 and 208 ms.

**Fix.** One request waits for up to 64 chunks, and the node sends a note as each grows. While a gateway has under 128 such requests open to a node, each wait is sent at once. Beyond that, waits are gathered for up to 2 ms.

**Other ways.** A first fix waited at one replica at a time, which only raised the limit to about 2,500 for each storage node. A request that ended at the first growth would need no notes, but every flush would send 63 other waits again.

**Cost.** Among many followed uploads, a flush that comes while its wait is being gathered is noticed up to 2 ms later. Waits no longer queue by tenant, since they no longer queue.

**Tests.** `p5_d_thousands_of_followed_uploads_that_rest_hold_up_none_that_grows` and `l_d_each_resting_upload_is_awaited_in_a_part_of_a_links_slots`.

**Topic:** In gateways and the S3 front.
