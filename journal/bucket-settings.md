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

Lifecycle rules are the exception: they are the expiry rules that the keeper already followed, in the cluster map, with an id added. Tenants may
fill only half of the map's policy, so that they cannot leave an operator without room to revoke their tokens.

## What it leaves

Deleting a bucket does not wait out the lease. If a public bucket is deleted, made again and written to within half a second, a front may serve
that object for the rest of the half second.
