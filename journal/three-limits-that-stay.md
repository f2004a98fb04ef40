# Three limits were judged against the promises, and stay

A review named three things that might be bugs. None loses data, gives a wrong answer or stops
another's request, and each fix would put one of those at risk. So they stay, and the documents say so.

**Status:** in force. The first two were measured by the review, and the third was only read.

**A feed's cursor counts changes outside its token's prefix.** After 137 puts elsewhere in the bucket,
a cursor went from 1 to 139. A cursor is a place in each range's log, and the log is the whole
bucket's. S-4 is about what a token can reach, and the holder learns no name, size or byte. S-5 is
about other tenants, who have other logs. To hide the count, cursors would have to be encrypted with a
key that every gateway has and that outlasts every cursor, and gateways share no secret today.
[SECURITY.md](../SECURITY.md#what-is-not-defended) now lists it.

**A deleted bucket leaves rows for ever.** After 300 buckets had been made and deleted, a root shard
had some 1,500 more keys, and another shard 400. They are the record of the former bucket, and
[its closure](deleting-a-bucket.md) in each range. The closure is what stops a gateway that still has
the bucket in its cache, and a process may be paused for any time, so no wait makes it safe to remove.
The record lets a later bucket of that name keep its versions rising and its receipts. The rows grow
with the number of *names*, since a name that is used again uses its rows again. A full shard makes no
new bucket, so they cannot take its reserve. P2.f promises that objects' bytes are reclaimed, and
tenants have no share of the catalog in any case. But no delete frees this room, so each tenant's
names [are now counted, and bounded](bugs/deleted-buckets-leave-rows-without-bound.md).

**A damaged record's blocks stay until the node starts again.** The record is the only list of its
chunk's blocks, and blocks say nothing of whose they are. To free them by what a damaged record says
could free another chunk's. A start finds them safely, as those that no record names. The chunk
itself is repaired as usual, so the cost is one chunk's room, of 32 MiB at most, for each record that
is damaged, and no client can cause that. [The runbook](../docs/operate/runbooks.md) says so.

**Topic:** Testing and measuring. A cursor counts, a deleted bucket leaves rows, and a damaged record keeps its blocks.
