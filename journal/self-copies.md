# A copy of an object onto itself commits only over the version that it read

A write whose bytes were read from its own name commits only over the version that it read. If
another write came in between, the attempt has no effect and its idempotency key gets no result, so
a retry reads the newer version. The version is called `based_on`, and unlike a condition it is no
part of what identifies a request.

**Status:** decided in the second version, and still in force.

**The problem.** A copy read its source, rewrote the bytes, and committed them as a put would. When
the source and the destination were one name, a put or a delete that succeeded in between was
undone, although its client had been told that it was saved. A condition on the source did not help,
since it was tested only at the read. S3 clients change metadata in this way. With the storage nodes
paused between the read and the commit, the test lost the put at its first try.

**Options.** None needed a measurement.

| Option | Verdict |
|---|---|
| Turn the version that was read into a condition on the destination | A condition is part of the request's *digest*, by which a retry is recognised as the same request, and its failure is stored as the key's result. A retry reads another version, so it would end with `KeyReused`, and a copy with no condition would end with `ConditionFailed` |
| Order the copy before the write that overtook it | It would have to report a version between two consecutive ones, which no reader could ever have seen |
| Change the metadata in place, with no new chunks | One transaction, and no race. But collection rests on the rule that no two versions share a chunk |
| **A version that is tested at the commit, and is not in the digest** | Chosen. The stored result is consulted first, so a retry of a copy that succeeded is not affected |

The cost is that a long copy of an object which is replaced more often than the copy takes never
succeeds. It stops at its next checkpoint, and its chunks are left to [the search for
orphans](finding-orphans.md).

**The S3 front had three more ways to lose the write.** A copy that named a new checksum algorithm
was a download and a put, and lost a concurrent put in three tries of three. It is now a download
that only hashes, and then a `Copy` that carries the new tag and `based_on`. A copy with a condition
on its source pinned the version with a condition, so the repeat of a self-copy with an
`Idempotency-Key` always got a 400. It now uses `based_on`. And a large self-copy is made of part
copies: each such part now records the version that it was read from, and the completion is based on
it. S3 itself would let that completion overwrite. We answer 409, as S3 does to a conditional
completion that has lost a race.

**Renames** in the `object_store` adapter and in fsspec are a copy and then a delete of the version
that was seen. They needed no change.

**A wrong guess.** We first took the retry of a copy that had succeeded for the hard part of the
gateway's fix, and the front for a thin layer that would inherit it. The gateway handled it rightly
already, and the front wrongly, even with no race.

**Topic:** Operations on objects and buckets. It could undo a write that came in between.
