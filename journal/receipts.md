# A write stores its result in the commit of its object

Each write stores its result, called a *receipt*, in the same commit as its object. Every retry of
the write finds the receipt by the write's *idempotency key*, and is given that result, so the write
takes effect at most once. The receipt of an upload to a new name is inside the object's own record,
so such an upload writes only one key.

**Status:** decided in the first version. The records still stand, and [The
catalog](../docs/design/catalog.md#what-it-holds) describes them. They were first committed [to etcd
by compare-and-swap](replaced/etcd-compare-and-swap.md). The horizon that is described below has been
replaced by [spans of dates](refusing-old-dates.md), and most receipts are now [kept for only
minutes](short-lived-receipts.md).

## The problem

A write must take effect at most once, and give every retry the same answer. The gateway that
carries it out may be paused at any instruction, for any time. Meanwhile the keeper deletes chunks,
old receipts are removed, buckets are deleted, and ranges of keys move between shards.

## The records

To *purge* is to remove old receipts, tombstones and fences, which the table explains. Each range of
keys has a *guard*, a record that every commit checks. The guard then held two values that make
purging safe:

- The *horizon* was a time. Idempotency keys and uploads from before it were refused, since their
  receipts might have been purged.
- The *floor* is the highest version among the purged tombstones. New versions begin above it.

| Record | Why it is there | What removes it |
|---|---|---|
| An object, with its receipt inside | An upload to a new name writes one key. For one chunk, that is 116 bytes and the name. | Replacing or deleting the object |
| A receipt on its own | It holds the result of a write whose object was replaced, of a delete, of a failed condition, or of a delete that found nothing. | A purge, which raises the horizon |
| A tombstone | It keeps a deleted name's last version, so that versions never repeat. | The next put, or a purge, which raises the floor |
| A checkpoint | It lists the saved beginning of a long upload, so that another gateway can continue it. | The upload's commit, or its expiry |
| A fence | It stops one upload from ever naming a chunk again. | A purge, which raises the horizon |
| A garbage note | It lists chunks that are probably unused. A download of a replaced version also finds that version's chunks here. | [Collection](collection.md) |
| An offer (no longer used) | It held [writes to a popular name](replaced/etcd-queued-writes.md), which any gateway could commit. | The gateway that committed them |
| A closure | It says that a bucket [is being deleted](deleting-a-bucket.md), or is gone. | The failure of the delete, or making the bucket again |

Tombstones are kept apart from objects, in a key space of their own. That costs an upload to a new
name one more check. Otherwise a list after `rm -r` would read through a day's tombstones.

A purge raises the horizon only to the newest record that it removed, and not to the cut-off time
that the keeper asked for. A keeper with a wrong clock could thus expire keys early, but could not
push the horizon into the future, where it would refuse every write.

## Two attempts at one upload

When a client resumes an upload, the new attempt fences the one that made the checkpoint. Yet that
older attempt may still be running, and both must report the same result (P3.c). If the older one
failed at once, its client would resume and fence the newer one, and the two could do that to each
other for ever. So an attempt that has been fenced in this way carries on without checkpoints. At
its commit it waits for the newer attempt's receipt, for as long as that attempt makes progress.

## Limits at the time

- An attempt that lasted longer than receipts are kept failed, and had to resume from its
  checkpoint.
- Receipts and fences were all kept for a day, which [the farm could not
  afford](short-lived-receipts.md).

**Topic:** The catalog. Every retry must get the same answer.
