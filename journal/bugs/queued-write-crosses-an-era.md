# A put that waited to be sent was confirmed in a bucket that an override had lost

**How it showed.** An override of the root lost a bucket, which was made again. Six seconds later a put
began at a gateway that was cut off from the catalog. The cut was mended, the put was confirmed, and
it was never found. This is against P1. The check of the promises saw it in one run of three.

**Cause.** The put took the lost bucket's id from the cache, and its commit waited in the queue for its
shard. The gateway then learnt of the new [era](lost-bucket-passes-to-another-tenant.md). A batch
was given the gateway's era as it left, so the old id went out under the new era, and the shard had
no reason to refuse it. The gateway's own check came only before the queue.

**Fix.** The era belongs to the lookup. A bucket's id is kept with the `History` in which it was found,
each attempt names that history's era, and a batch holds attempts of only one era. The same goes for
work of several calls, which now has a router that is tied to the history: the scans of lists, the
parts of an upload, and each step of a bucket's delete, those in the root included. A copy onto itself
looked its bucket up again after it had read its source, and now keeps the first one. A restore
begins another history too.

**Test.** `p1_h_a_request_that_waits_to_be_sent_while_its_bucket_is_lost_is_refused`, which without the
fix printed "these are served from the bucket that was lost: {"delete", "get", "multipart", "put"}".
The changes to lists, to a bucket's delete and to copies come from a reading, and have no test that
fails without them.

**Attempt to break it.** With real nodes, a gateway was cut off while an override lost a bucket, and
150 puts began at it around the mending of the cut. Without the fix, 16 were confirmed and lost in the
first round. With it, none was in three rounds. Nor was any of 5,990 puts beside eight moves and 38 runs of
`resume-collection`, though 213 more were refused as `Unavailable`. Lists, a bucket's delete, copies
and a restore were only read, and nothing was found.

**Cost.** A request that is queued when the era changes gets `Unavailable`, and is retried. No format
or protocol changes.

**Topic:** In the catalog.
