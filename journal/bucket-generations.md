# A generation number keeps a deleted bucket's uploads out of its successor

A bucket has a *generation*, which counts the deletes of its name that succeeded. Multipart uploads
and checkpoints record the generation in which they began, and are of no use in another. Versions,
and the stored results of writes, which are called *receipts*, still carry over to a bucket that is
made again.

**Status:** decided in the second version, and still in force.

**The problem.** A bucket that is made again [gets its old id](bucket-ids.md), so that a resent
write is still known (P3.e). It therefore also got the old bucket's open uploads. One could be
listed and completed there, against O-69, and a put could resume from bytes that were saved in the
deleted bucket. To the ranges of the catalog, a delete followed by a create looked just like a
delete that had failed.

**Options.** None needed a measurement.

| Option | Verdict |
|---|---|
| A new id for the new bucket | Receipts would be lost with the old id, and a resent put would be applied twice |
| The delete ends every upload | It would take time in proportion to their number, and any writer that meets a closed bucket has to finish the delete |
| Compare with the generation in the gateway's cache | A gateway that did nothing while the bucket was away never learns that it changed |
| Read the bucket's record for each request | It loads the root shard, and a completion that read it before the delete could still commit afterwards |
| **Each range keeps a copy of the generation** | Chosen. A delete [closes the bucket](deleting-a-bucket.md) in every range of keys, and the transaction that opens it again writes the copy, so no write can miss it |

A put with no checkpoint never reads the copy, so small writes cost what they did. Such a put may
begin before the delete and commit in the new bucket. That is allowed: it takes effect at its
commit, like a put that was delayed in the network, and refusing it would only make its client send
it again.

The old uploads' parts stay until the upload would have expired, as they did before.

**A wrong guess.** Backups hold buckets but not the ranges' copies, which we first overlooked. A
restore now sets every generation to 0.

**Topic:** Operations on objects and buckets. Keeping the id had kept the old uploads too.
