# A gateway that is cut off confirms puts into a bucket that an override has lost

**Status:** open. It is what is left of [a wider bug](bug-lost-bucket-passes-to-another-tenant.md).

**How it showed.** Two of the root's three disks were emptied, and the override lost a new bucket, which
was then made again. No keeper ran. A gateway that was cut off from the root confirmed 9 of 16 puts into
the bucket, and none of them was found afterwards. The override accepts the loss of earlier writes, but
these came later, so this is against P1.

**Cause.** That gateway has the old bucket cached. The other shard refuses it only once a keeper or
another gateway has brought the new era there.

**Fix.** None has been built. After an override, the root would have to serve no gateway until a keeper
has told every shard the era. It would then stay down while any other shard or every keeper is, which is
when an override is most likely to be needed. A lease on cached buckets would stop every write during
an outage of the root.

**Test.** `testing/known-bugs/promises/cut-off-gateway-writes-to-a-lost-bucket.py`. Its control, where
the keepers run, passes.
