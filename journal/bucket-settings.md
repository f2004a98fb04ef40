# A bucket's settings, and a lease in place of invalidation

Policies, CORS rules and revoked URLs are one record for each bucket in the root shard. A front may use what it has read for 500 ms, and a
gateway answers a change only 500 ms after its commit. So when a change returns, every front acts on it, and nobody has to be told.

## The problem

Fronts keep no state, and there may be one beside every application. A bucket that has been made private, or a URL that has been revoked,
must be so at all of them. Yet every public read needs the settings, and the root shard cannot serve a read for each.

## The options

These were weighed on paper; only the last was built.

| | Why not |
|---|---|
| In the cluster map, beside revoked tokens | Every node holds the map, which is limited to 256 KiB for all tenants. Fronts are clients, and do not get it. |
| An object with a special name | It would show in lists, keep a bucket from being empty, and be writable by anyone who can write. |
| A cache that the changing front clears | Right at that front, and wrong at the others for a time that the caller cannot see. |
| A stream from each front that is told of changes | A front that is cut off must still stop trusting its copy, so the lease is needed anyway. |
| **A lease that the writer waits out** | A change takes half a second. A front reads each bucket in use twice a second. |

The lease counts from before the front asked, and needs only clocks that run at about the same rate. A change names the revision that it
is for, so a late copy of "make it public" cannot undo "make it private".

The gateway does not read the documents, so S3's policy language stays in the front. It asks instead for the rights that a document could give away.

Deleting a bucket waits out the lease too, if the bucket had documents. At first it did not, and a script that deleted a public bucket, made it again and wrote to
it had a private object served to strangers.

## Buckets that do not exist

The cache is by name, so a stranger who invented names cost the root shard a read for each. Before a signature has been checked, a front therefore reads a bucket's settings only if that
bucket was in its last listing of the tenant's buckets. Any other name has the buckets listed again, at most once in each lease. A bucket that the listing missed is younger than a lease, so no change of its settings has returned yet.
A limit on lookups of unknown names would have been shorter, but a stranger could have used it up, and kept a real bucket from being found.

Gateways need no such rule. A tenant's reads of invented buckets wait in the root shard's fair queue, and cost it no more than reads of one real name there would.

## Lifecycle rules

They are the expiry rules that the keeper already followed, in the cluster map, with an id added. Tenants may fill only half of the map's policy, so that they
cannot leave an operator without room to revoke their tokens. One tenant may fill a quarter of that half.

At first the map was their only home, and a gateway removed them in a second step after it had deleted their bucket. A review found three faults in that:

- If the gateway died between the steps, the rules stayed, and deleted the objects of a later bucket of that name.
- A resent delete took the second step again, and removed the later bucket's rules.
- A change of rules did not raise the revision, so a late copy of it could bring back rules that had been replaced.

Writing the bucket's date of creation into each rule would have mended the first two. Keeping the rules only in the record would have mended all three, but the keeper would then have
to scan every bucket's settings, with no bound on what it finds. So the rules are in the record, and the map has a copy by which the keeper finds them. A rule is in force only while it is in both.
A gateway adds the new rules to the map, commits the record, and then removes the old ones from the map. The keeper reads the record before each page that it deletes.

Every node fetches each change of the map, and a keeper's change begins again whenever it loses a race. A limit at each gateway would have grown with the number of gateways, and a time in the map would have
needed their clocks to agree. Instead a tenant's edit waits 100 ms between its read and its compare-and-swap. It succeeds only if nobody changed the map meanwhile, so the whole cluster makes at most ten a second, and keepers and operators, who do not wait, always win.
