# A lifecycle rule is in force only while both its bucket and the cluster map have it

S3's lifecycle rules are the expiry rules that the keeper already followed, with an id added. They
are stored in [the bucket's record of settings](bucket-settings.md), and the cluster map has a copy
by which the keeper finds them. A rule deletes objects only while it is in both.

**Status:** decided in the second version, and still in force.

## Why in both places

At first they were only in the map, and a gateway removed them in a second step after it had deleted
their bucket. A review found three faults in that:

- If the gateway died between the steps, the rules stayed, and deleted the objects of a later bucket
  of that name.
- A resent delete took the second step again, and removed the later bucket's rules.
- A change of rules did not raise the revision, so a late copy of it could bring back rules that had
  been replaced.

Writing the bucket's date of creation into each rule would have mended the first two. Keeping the
rules only in the record would have mended all three, but the keeper would then have to scan every
bucket's settings, with no bound on what it finds. So the rules are in the record, and the map has a
copy by which the keeper finds them. A rule is in force only while it is in both. A gateway adds the
new rules to the map, commits the record, and then removes the old ones from the map. The keeper
reads the record before each page that it deletes.

## Keeping tenants from crowding the map

The map has 256 KiB for policies. Tenants may fill only half of that, so that they cannot leave an
operator without room to revoke their tokens. One tenant may fill a quarter of that half.

Every node fetches each change of the map, and a keeper's change begins again whenever it loses a
race. So tenants must not change it often. A limit at each gateway would have grown with the number
of gateways, and a time in the map would have needed their clocks to agree. Instead a tenant's edit
waits 100 ms between its read and its compare-and-swap. It succeeds only if nobody changed the map
meanwhile, so the whole cluster makes at most ten a second, and keepers and operators, who do not
wait, always win.

That alone was unfair between gateways. The winner of one race began its next wait first, and so won
again, and an auditor's flood made another tenant's change time out. Deleting a bucket also changed
the map without waiting in its gateway's fair queue. It now waits there, and a gateway rests for
250 ms after each change, which is long enough for another's whole attempt.

## Keeping tenants from crowding the catalog

Each rule used to rest by itself. An auditor gave one tenant 1,600 rules of a millisecond, on empty
buckets, and the keeper then sent the catalog 17,700 queries a second for ever. A least age for a
rule would have broken short rules that are useful, and not bounded a tenant whose rules all cover
one large bucket. So a rule now rests for the sum of what all its tenant's rules cost: a tenth of a
second each, and a second for every 2,000 objects that they spared.

**Topic:** Clients and the S3 front. In the map alone, they could outlive their bucket.
