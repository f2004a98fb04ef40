# A front caches a bucket's settings for 500 ms, and a change waits that long

A bucket's policy, CORS rules and revoked URLs are one record in the root shard. An S3 front may use
what it has read for 500 ms, which we call its *lease*, and a gateway answers a change only 500 ms
after its commit. So when a change returns, every front acts on it, and nobody has to be told.

**Status:** decided in the second version, and still in force. [Lifecycle rules](lifecycle-rules.md)
have an entry of their own.

## The problem

Fronts keep no state, and there may be one beside every application. A bucket that has been made
private, or a URL that has been revoked, must be so at all of them. Yet every public read needs the
settings, and the root shard cannot serve a read for each.

## The options

These were weighed on paper; only the last was built.

| Option | Drawback |
|---|---|
| In the cluster map, beside revoked tokens | Every node holds the map, which is limited to 256 KiB for all tenants. Fronts are clients, and do not get it. |
| An object with a special name | It would show in lists, keep a bucket from being empty, and be writable by anyone who can write. |
| A cache that the changing front clears | Right at that front, and wrong at the others for a time that the caller cannot see. |
| A stream from each front that is told of changes | A front that is cut off must still stop trusting its copy, so the lease is needed anyway. |
| **A lease that the writer waits out** | A change takes half a second. A front reads each bucket in use twice a second. |

The lease counts from before the front asked, and needs only clocks that run at about the same rate.
A change names the revision that it is for, so a late copy of "make it public" cannot undo "make it
private".

The gateway stores each setting as a *document* that it does not parse, so S3's policy language
stays in the front. It requires instead that whoever writes a document has all the rights that one
could give away.

Deleting a bucket waits out the lease too, if the bucket had documents. At first it did not, and a
script that deleted a public bucket, made it again and wrote to it had a private object served to
strangers.

## Buckets that do not exist

The cache is by name, so a stranger who invented names cost the root shard a read for each. Before a
signature has been checked, a front therefore reads a bucket's settings only if that bucket was in
its last listing of the tenant's buckets. Any other name has the buckets listed again, at most once
in each lease. A bucket that the listing missed is younger than a lease, so no change of its
settings has returned yet. A limit on lookups of unknown names would have been shorter, but a
stranger could have used it up, and kept a real bucket from being found.

Gateways need no such rule. A tenant's reads of invented buckets wait in the root shard's fair
queue, and cost it no more than reads of one real name there would.

**Topic:** Clients and the S3 front. So no front has to be told of a change.
