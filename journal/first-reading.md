# The first reading of the code against the promises

We read the first version's code against each promise, and looked for cases with no test. That found two ways to break a promise.
One led to checksums on every row of the etcd member, and the other to [buckets that keep their ids](bucket-ids.md).

**Partly replaced:** the etcd member and the single-process server's redb store have given way to
[the catalog on Raft and RocksDB](catalog-on-raft.md), where RocksDB checksums the data.
[What three audits missed](what-audits-missed.md) says what such readings did not find.

## A flipped bit in the catalog could lose an object

Values had checksums, which gateways verified. That does nothing for a row that is not returned. With the fix taken out, the new
tests show that after one flipped bit and a restart, a member **lacks a saved row** if the bit was in its key, and **brings back a
deleted one** if it was in a tombstone. The first is worse than a stale read: the collector asks the same member whether anything
names a chunk, and would delete all three copies. A damaged value is also compared as it is, so that member applies the log differently.

| Option | Why not, or why |
|---|---|
| Read from two members | Doubles the cost of every read, and leaves the member diverging. |
| Compare hashes with the peers at start and now and then | Each start costs all three members a full scan, at a revision that none has compacted. Between two checks, a comparison can still go wrong. |
| Have each member check itself | Chosen. It needs no peer, and stops *before* the wrong comparison. |

Only the last was built. A wrapper around etcd's store puts a checksum on each row, and verifies it on every read, comparisons
included. The sum of all live rows' checksums is written in the same database transaction as the rows, and is verified at load, in
a snapshot from the leader, and by a scrub. On damage the wrapper blocks for ever, since etcd would take an error in a comparison for
"false", and the member starts again as one with a lost disk.

It costs four bytes a row. The CPU cost is lost in the noise: 132 and 129 us a commit without it, 140 and 111 us with it; 31 and 31 us
a read without, 30 and 26 us with. We have not measured what it adds to the start of a full shard, and no test stages a damaged snapshot.

Still open: the index of the last applied entry is not covered; and the single-process server's redb catalog has the same hole, with
no other copy to mend it from.

## Read, and found sound

We read the accounting of commits whose outcome is unknown, the refusal of retries whose receipts and tombstones have been purged,
the collector's order of reads, checkpoint takeover, and the rule for ending a move. We found no way to lose data or get a wrong
answer. This was reading, and is no proof.

One thing is slow, though right. A large put to a cluster in which two of three disks fail every sync goes on for about 100 s with
a timeout of 2 s, because each attempt moves bytes, and that counts as progress. A deadline cuts it short.

## Cases that had no test, or too weak a one

| Case | What was missing |
|---|---|
| P1.e | Failed syncs were tested in one store, and never through a cluster and a power cut. |
| P1.f, P4.b | No test named them. |
| P1.g | No byte had been written or read past 4 GiB through a gateway. The new test resumes from an invented checkpoint just below. |
| P4.c | No clock was skewed, and no upload that began first had committed last. |
| P5.e, P5.f | A node was paused, but none had a stuck disk and a live socket. |
| P5.h | No link had limited bandwidth. At 2 MB/s, 350 to 510 KiB of a download arrive while a head is awaited. |

P5.k's trace is of the transport's server with a slow consumer, and not of a whole gateway.
