# Deletes of names that did not exist filled a full shard's disks

**How it showed.** A tenant sent 250,000 such deletes to a full shard, whose members ran out of room
and stopped for good.

**Cause.** Each left a receipt, and only objects, parts, checkpoints and buckets needed room.

**Fix.** One test after every rule of a write or a bucket refuses, on a full shard, a command that
leaves a receipt, a fence or a note and removes nothing. Settings may not grow either. A repeat is
still answered, and leaves no note for its chunks, which the sweep finds.

At first the keeper still noted the chunks of each refused put. A full shard now takes no note of an
orphan, so those stay on the storage nodes until it has room.

**Test.** `p1_e_nothing_that_a_tenant_sends_makes_a_full_shard_fuller`, which without the fix
printed "left: Ok(None)". Without the rule for orphans' notes, its last comparison of rows fails. The
script passes.

**Attempt to break it.** 50,280 refused puts took a full store from 2.9 MB to 65 MB, through the
keeper's notes. After the mending above, 33,240 left it at 2.9 MB. The script is right on the release
program.

**Cost.** On a full shard, a delete of nothing and a failed condition get `Unavailable`. So does a
change that makes a bucket's settings larger, such as revoking a URL, while the root shard is full.

**Still open.** That a full shard's orphans stay is against promise 29.
[Its test](../../testing/known-bugs/promises/full-shard-keeps-abandoned-bytes.py) is expected to fail.

**Topic:** In the catalog.
