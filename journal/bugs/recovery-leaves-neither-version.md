# A recovery that loses an overwrite leaves neither version

**Status:** open. No recovery can mend it from what today's disks hold. A change of the storage format could, and has not been built.

**How it showed.** An independent test of admitted limits put all members of a shard back on old disks, more than `grace` after an
overwrite. The old record came back without its bytes, though the newer bytes were on the storage nodes under that name.

**Cause.** Only the shard knew which upload had been committed, and with what metadata.

**What was tried.** The plan was to give each lost record the newest orphaned chunks of its name. A trial on a real cluster
overwrote `a`, deleted `b`, sent `b` a put whose condition was false, and then rolled the members back. After the recovery both
names were listed as lost, and each had one newer orphan, on three nodes. A seal has only its chunk, its owner and an epoch, and
notes keep only the last two entries. So any rule that gives `a` its confirmed bytes publishes the refused ones of `b`. Nor does
a chunk say whether it was its upload's last, or which part it belongs to.

**What would work.** Before the keeper frees a replaced version, it would store the successor's record on storage nodes, where a
salvage would find it. That is a new kind of chunk for the sweep, the audit and repair, and a write for each overwrite.

**Test.** `testing/known-bugs/guarantees/recovery-leaves-neither-version.py`.

**Topic:** In the catalog.
