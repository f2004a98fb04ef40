# A recovery that loses an overwrite left neither version

**Status:** fixed. [The archive](../archive-of-the-log.md) has since replaced the successions.

**Found by** an independent test of admitted limits.

**How it showed.** All members of a shard were put back on old disks, more than `grace` after an overwrite. The old record came
back without its bytes, though the newer bytes were on the storage nodes under that name. A restore of a backup did the same.

**Cause.** Only the shard knew which upload had been committed, and with what metadata.

**Fix.** Before the keeper frees a replaced version, it gives two storage nodes a *succession*: the name's present, confirmed record,
and a fingerprint of each layout that is to go. The load of a salvage or a backup replaces each object whose layout is among those.

| Option | |
|---|---|
| Give each lost record the newest orphaned chunks of its name | Tried on a real cluster. A seal does not say whether its put was refused, so this publishes refused bytes. |
| Store the record as a chunk that lives as long as its version | Repair would keep it for good. But each overwritten object would take two entries of every index, and the sweep, the audit and the counts of chunks would need a new kind. |
| Keep the latest record of each name on the nodes | It needs compaction, and a write for every delete, or dead names pile up. |
| **A log on each node, whose oldest file goes** | Chosen. Nothing reads it until a recovery. |

The first draft named the freed *versions*. That is wrong in a bucket that keeps them: a change of tags ends a number while its
bytes live on, and a restore would have replaced an object that it could read. A fingerprint of the first chunk is exact.

An independent test of this fix found a regression: on file systems with no free block, successions used up the ballast and then
held up all collection. They now take no ballast, and the keeper does without those that have no room. It also found two gaps. A successor that had had a `set` came back without its put's receipt, so a repeat of
that put was applied again: a succession now has the receipts of the put and of the last 31 sets. And successions left with
nodes that were removed in good order: a drain now waits until they are on nodes that stay.

**What is left.** A lost *delete* [still brings back a record with no bytes](lost-delete-comes-back-with-no-bytes.md), which is listed as lost, and a name that was made after
the old copy is still lost with it. So is a name that was deleted, collected and put again, which is both at once.
The logs [are repaired](successions-are-not-repaired.md), but go back only as far as their room allows: about one overwrite
for each 500 KB of disk. `testing/known-bugs/guarantees/old-successions-are-forgotten.py` shows that. The first option above is the
attempt that failed; its code was not kept. The second and third were not built, and there is no proof that they cannot work. On disks
with no free block no option can: the record needs a block, and only the collection that would wait for it frees one.

**Cost.** For each 64 overwritten names, a read of the shard and two or three syncs, none on a client's path. Up to a thousandth of each disk.
Replaced versions are not freed while fewer than two storage nodes take writes. Storage format 6. A load reads its file once more
for each 25 million successions.

**Tests.** `testing/system/recover/overwrites.rs`.

**Topic:** In the catalog.
