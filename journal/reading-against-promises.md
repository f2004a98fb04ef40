# The code is also read against each promise

Besides testing it, we read the first version's code against each of [the
guarantees](../docs/spec/guarantees.md), and looked for cases that had no test. That found two ways
to break a promise. One led to [checksums on every row of the etcd member](replaced/etcd-row-checksums.md),
and the other to [buckets that keep their ids](bucket-ids.md).

**Status:** decided in the first version, and still in force. [A later
entry](testing-beyond-faults.md) says what such readings did not find.

## Read, and found sound

We read the accounting of commits whose outcome is unknown, the refusal of retries whose receipts
and tombstones have been purged, the collector's order of reads, one attempt's taking over of
another's checkpoint, and the rule for ending a move. We found no way to lose data or get a wrong
answer. This was reading, and is no proof.

One thing is slow, though right. A large put to a cluster in which two of three disks fail every
sync goes on for about 100 s with a timeout of 2 s, because each attempt moves bytes, and that
counts as progress. A deadline cuts it short.

## Cases that had no test, or too weak a one

| Case | What was missing |
|---|---|
| P1.e | Failed syncs were tested in one store, and never through a cluster and a power cut. |
| P1.f, P4.b | No test named them. |
| P1.g | No byte had been written or read past 4 GiB through a gateway. The new test resumes from an invented checkpoint just below. |
| P4.c | No clock was skewed, and no upload that began first had committed last. |
| P5.e, P5.f | A node was paused, but none had a stuck disk and a live socket. |
| P5.h | No link had limited bandwidth. At 2 MB/s, 350 to 510 KiB of a download arrive while a request for metadata is awaited. |

P5.k's trace is of the transport's server with a slow consumer, and not of a whole gateway.

**Topic:** Testing and measuring. That found two ways to break one.
