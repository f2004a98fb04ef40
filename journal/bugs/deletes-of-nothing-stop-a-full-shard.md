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

**Abandoned bytes.** That fix also stopped a full shard from noting suspects, so the bytes of its abandoned uploads stayed
until it had room. Each range may now note 1,024 suspects while its shard is full, half of them at most for small chunks,
since every refused put leaves one. Its guard counts them. The count starts again when a fence that is younger than those
notes is purged, or when the shard has room, so the rows stay bounded and every orphan gets its turn.

To widen the guard's span of expired uploads would need no row at all. But it would end every older upload of the range,
and one upload with a date in the future would end all new ones. The test is
`p1_e_a_full_shard_notes_a_fixed_number_of_orphans_and_more_once_their_fences_are_purged`.

**Topic:** In the catalog.
