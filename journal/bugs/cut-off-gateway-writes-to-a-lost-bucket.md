# A gateway that was cut off confirmed puts into a bucket that an override had lost

It was what was left of [a wider bug](lost-bucket-passes-to-another-tenant.md).

**How it showed.** Two of the root's three disks were emptied, and the override lost a new bucket, which
was then made again. No keeper ran. A gateway that was cut off from the root confirmed 9 of 16 puts into
the bucket, and none of them was found afterwards. The override accepts the loss of earlier writes, but
these came later, so this is against P1.

**Cause.** That gateway had the old bucket cached. The other shard refuses it only once it has heard of
the new era, and the root did not wait for that. The root even served for up to half a second before
the overridden member recorded the pardon that begins the era.

**Fix.** An override has a random id, which its member sends ahead of its votes and acknowledgements. A
leader records the pardon for each id once, before it answers anything. A pardon leaves the root
*unannounced*, and it then serves gateways only the map. A gateway that sees this in its poll of the map
brings the era to every other shard, and then clears the flag. So whatever is put into a lost bucket
was begun before the root answered any client, and is among the writes that the operator gave up.
A lease on cached buckets would have stopped every write during any outage of the root.

**Test.** `p1_h_a_root_serves_after_an_override_only_once_a_gateway_that_is_cut_off_is_refused`, which
without the fix printed "the root serves before the other shard knows of its loss", and
`p1_h_an_override_is_pardoned_once_and_before_the_first_answer`, which printed "the shard answers as if
it had lost nothing". The script passed unchanged, on a debug build.

**Attempt to break it.** Eight runs of `resume-collection` under puts failed none. With no keeper, the
override was tried plain, with its member killed as a leader appeared, and with the other shard out of the
informed gateways' reach. None of 48 puts was confirmed into the lost bucket. But with a dead shard that had
no keys, a needless `resume-collection` succeeded, and the root then waited until that shard was started
or removed. `admin status` did not name that wait, and [now does](override-begins-no-new-era.md).

**What was left.** [A shard that the root had forgotten](cut-off-gateway-writes-to-a-lost-shard.md)
could not be told, and [two kinds of override](override-begins-no-new-era.md) began no new era.

**Cost.** After an override of the root or `resume-collection`, requests that need the root wait about a
second. They fail for as long as any other shard in the map is down or has gone back in time, or no
gateway reaches them all. A gateway of an older program cannot end that wait. Otherwise a leader
reads one more number for each member in each batch. The lineage and the members' tallies have new
fields, and old folders still open.

**Topic:** In the catalog.
