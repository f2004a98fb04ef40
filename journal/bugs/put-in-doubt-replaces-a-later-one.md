# A PUT whose outcome was unknown replaced the next one through its URL

**Who found it, and how it showed.** An independent check of a record. A gateway was paused before a playlist's commit,
and woke after the next had been saved.

**Cause.** The front let the next put commit as soon as it had given up on the first.

**Fix.** The next waits until the first's key has a result, which a put with a false condition gives it.

**What is left.** The wait ends if the cluster refuses that put for want of room or rights, or if the front stops.
A put with its client's own key is not settled. The first version did that too, which would have refused the client's retry.

**Cost.** Later puts of that name wait for its shard, for up to 15 minutes.

**Tests.** `test_a_put_in_doubt_cannot_replace_the_next` in `testing/interop/test_connections.py`.

**Topic:** In gateways and the S3 front.
