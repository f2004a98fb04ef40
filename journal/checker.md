# The checker, and an audit of the promises

[docs/spec/guarantees.md](../docs/spec/guarantees.md) is the result. This says how the checker came to cope with hot keys, how we know that it
can fail, and what the audit found. All times are from a shared machine with a load of about three times its cores.

## Rules first, then a search

Porcupine says yes or no. "Not linearizable" does not tell anyone which promise broke, so plain rules run first: a put that was seen
but never sent its end mark, a replay with another answer, a read that is older than something known before it began. Each names
its case and two operations. Only a key that passes them all goes to porcupine, which catches what they cannot: conditions, and a
delete in doubt that would have had to take effect twice.

## Hot keys

Porcupine's time is exponential in the number of operations that overlap, and its memory is quadratic in their total. A hot key has
hundreds that overlap, and a write in doubt overlaps everything after it. We make the problem smaller without changing its answer:

- Versions put all puts, deletes and successful reads in one order. Of a version's reads only two matter: the one that ends first
  and the one that starts last.
- Operations that observe the same thing ("no object", "the condition failed") can be put in a fixed order among themselves. So can
  writes in doubt. The search then only interleaves seven chains.
- Porcupine gets 512 steps at a time. Half of the order that it finds is kept, and the rest is carried over.

The test case was one simulated key with 30,000 events, 100 at once, and one write in 500 in doubt.

| Version | Result |
|---|---|
| Chains and windows | No verdict in 100 s |
| Writes in doubt rationed, 0 at first and then one more at a time | No verdict in 15 s |
| Intervals narrowed by version order, refusals that are surely right dropped, true observations taken at once | 0.2 s |

Our wrong guess was that chains would be enough, since they make the search polynomial. In the first version porcupine spent every
delete in doubt at the first place where it did no harm, because those start earliest. A later window then needed one, and the
search fell back to the whole history. In the second, each failed ration was an exhaustive search of a polynomial that was still
too large.

| History | Time |
|---|---|
| Simulated: 1,000,000 events on one key, 10 or 100 at once, one write in 1,000 in doubt | 25 s, 27 s |
| Real: 440,000 lines on two keys from 404 streams, with two gateways and two catalog members killed | 6 s, with parsing |
| Simulated: 20,000 events on one key, 100 at once, one write in 20 in doubt | No verdict in 60 s |

The last is a limit, and so is this: a fault that only the search can see, more than 50,000 steps into a key, is reported as "cannot
tell", with the operation at which it stopped. Neither is a pass.

Pruning is where a checker goes wrong unseen. So 10,000 small random histories, many of them spoiled, go both through it and to
porcupine with no pruning at all. The verdicts must agree, and each must be at least a tenth of them.

## Planted defects

Each scenario is staged, and runs once without its defect and once with it.

| Defect | Scenario | Named as |
|---|---|---|
| `no-sync` | Write, and cut all power | P1.f: the record survives, and its bytes cannot be read back |
| `stale-read` | Read, overwrite, read | P4.h |
| `no-receipt` | Resend every put | P3.a |
| `no-checksum` | Flip a bit in a different block of each copy | P4.f |
| `no-fence` | Stall an upload until its first chunk is collected, and let it end | P1.f, as above |
| `old-disk-votes` | Write with one member down; kill the second; start the first, and the third on an old disk | P1.a |

The stale read is a cache that answers by itself. Serializable reads from a deposed leader would be closer to etcd's own hazard, but
a gateway leaves such a member at its first slow request, so a test of that would pass by luck on a busy machine.

## What the audit found

### A flipped bit in the catalog could lose an object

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

### A put that was resent after its bucket was made again took effect twice

Receipts are filed under the bucket's id, and a new bucket got a new one. Put, delete, remove the bucket, make it, resend: the object
came back, against P3.b and P3.e. Versions began again at 1 as well, so an old condition could come true.

Refusing keys that are older than the bucket lets a clock decide, and refuses honest puts just after it is made. Looking for receipts
under the old id costs every write a second read. We changed the design instead: **a name keeps its id**. An id still never passes to
another name or tenant, which is all that safety needed. To the ranges, a bucket that is made again is one whose delete failed, and
they knew how to handle that. An error and three retry loops went away.

The price is one small record for each name that was ever deleted. And a multipart upload that was left open in the old bucket is
there in the new one until it expires.

### Read, and found sound

The commit's in-doubt accounting, the guard against purged receipts and tombstones, the collector's order of reads, checkpoint
takeover, and the rule for ending a move: we found no way to lose data or get a wrong answer. This was reading, and is no proof.

One thing is slow, though right. A large put to a cluster in which two of three disks fail every sync goes on for about 100 s with
a timeout of 2 s, because each attempt moves bytes, and that counts as progress. A deadline cuts it short.

### Cases that had no test, or too weak a one

| Case | What was missing |
|---|---|
| P1.e | Failed syncs were tested in one store, and never through a cluster and a power cut. |
| P1.f, P4.b | No test named them. |
| P1.g | No byte had been written or read past 4 GiB through a gateway. The new test resumes from an invented checkpoint just below. |
| P4.c | No clock was skewed, and no upload that began first had committed last. |
| P5.e, P5.f | A node was paused, but none had a stuck disk and a live socket. |
| P5.h | No link had limited bandwidth. At 2 MB/s, 350 to 510 KiB of a download arrive while a head is awaited. |

P5.k's trace is of the transport's server with a slow consumer, and not of a whole gateway.
