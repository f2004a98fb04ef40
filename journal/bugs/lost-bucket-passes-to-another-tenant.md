# A bucket that the root had lost passed to another tenant

**How it showed.** The root shard lost its last writes to the override, among them a new bucket. The
next bucket, another tenant's, got the same id. A gateway that had the first one cached gave its
owner the other tenant's object, and let them overwrite it. The status was healthy.

**Cause.** Ids were counted in the root, and went back with it, while other shards and the gateways'
caches kept the later ones. Only a restore emptied those caches.

**Fix.** The count rises by a step of up to 2^32, made from the request's key and the bucket's name,
so an id comes round only by a chance of about one in four billion for each pair of buckets. A gateway
forgets its cached buckets when it finds that the root has
[gone back or been pardoned](old-shard-goes-unnoticed.md).

A gateway that cannot reach the root does not find that. So requests carry an *era*, which rises with
each restore and each pardon of the root. A shard keeps the latest that any gateway or the keeper has
brought, and refuses an earlier one. Until one of those has reached a shard, a gateway that is cut
off can still write there to the bucket that was lost. So the root
[now waits for that](cut-off-gateway-writes-to-a-lost-bucket.md).

**Test.** `p1_h_a_bucket_that_the_root_has_lost_passes_to_no_other_and_takes_no_write`, which without
the fix printed "a new bucket has objects", and
`p1_h_a_gateway_that_has_missed_a_loss_of_the_root_is_refused`, which printed "a gateway that may
have a lost bucket's id is served".

**Attempt to break it.** The script that found it passed. But a gateway that was cut off from the
root across the override denied 4 of 8 objects of the bucket once that was made again, and lost both
puts that it confirmed. The era was added for that. It then broke the way back from a second restore
to the first: a gateway that had slept brought the later era, the keeper left restored shards alone,
and the other gateways stayed refused while the status was healthy. The keeper now tells those
shards the era too. `p1_h_a_restored_shard_that_is_told_too_late_an_era_is_put_right` printed "gave
up waiting until the gateway is served again" without that. The same steps on the release program
then had both gateways served again within seconds. Three overrides, a root on copies from before
them, `resume-collection` and a new shard each left a cluster that served.

**Cost.** A cluster can make about four billion buckets. A gateway's poll of the map reads up to
1 KiB more. After `resume-collection` or an override of the root, requests that are under way are
retried, and a gateway may wait a second for its next poll.

**Topic:** In the catalog.
