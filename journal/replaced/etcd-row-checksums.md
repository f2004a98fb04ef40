# An etcd member checked a checksum on every row

etcd checksums its log but not its database, so one flipped bit could hide a saved row or bring back
a deleted one. We wrapped its store so that each member verified every row itself, and kept a sum of
all the rows to notice one that was missing.

**Status:** decided in the first version. **Replaced** by [the catalog on Raft and
RocksDB](../catalog-on-raft.md), where RocksDB checksums the data. [Two further
gaps](etcd-flipped-bits.md) were found before then.

## The problem

We found this by [reading the code against the promises](../reading-against-promises.md).

Values had checksums, which gateways verified. That does nothing for a row that is not returned.
With the fix taken out, the new tests show that after one flipped bit and a restart, a member
**lacks a saved row** if the bit was in its key, and **brings back a deleted one** if it was in the
mark of its deletion. The first is worse than a stale read: the collector asks the same member
whether anything names a chunk, and would delete all three copies. A damaged value is also compared
as it is, so that member applies the log differently.

| Option | Why not, or why |
|---|---|
| Read from two members | Doubles the cost of every read, and leaves the member diverging. |
| Compare hashes with the peers at start and now and then | Each start costs all three members a full scan, at a revision that none has compacted. Between two checks, a comparison can still go wrong. |
| Have each member check itself | Chosen. It needs no peer, and stops *before* the wrong comparison. |

Only the last was built. A wrapper around etcd's store puts a checksum on each row, and verifies it
on every read, comparisons included. The sum of all live rows' checksums is written in the same
database transaction as the rows, and is verified at load, in a snapshot from the leader, and by a
periodic reading of all the rows. On damage the wrapper blocks for ever, since etcd would take an
error in a comparison for "false", and the member starts again as one with a lost disk.

It costs four bytes a row. The CPU cost is lost in the noise: 132 and 129 us a commit without it,
140 and 111 us with it; 31 and 31 us a read without, 30 and 26 us with. We have not measured what it
adds to the start of a full shard, and no test stages a damaged snapshot.

Two things stayed open: the index of the last applied entry was not covered; and the single-process
server's catalog, in the redb library, had the same gap, with no other copy to mend it from.
