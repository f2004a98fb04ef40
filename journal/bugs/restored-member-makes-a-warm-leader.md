# A member that was restored with its memory made a leader warm

**Found by** a reading of the guarantees, which listed it as a limit. It is what [an earlier fix](member-restored-with-its-memory-votes.md) had left.

**How it showed.** A member went back to a snapshot of its memory, and met only a member that had not heard from it since. The storage nodes were down. After 3 s the two served, without confirmed writes.

**Cause.** A member counted as warm until its process ended, and a restored process has not ended. No member can tell this from a pause, but the notes can, and a warm leader does not wait for them.

**Fix.** No connection outlasts a snapshot. So a member doubts each new link from another, until a ping that it sent since has come back on an older one. A vote
over a doubted link is cold, and so is a leader that has one. A member that has lost all its links is vouched for by an open leader, and a leader by an echo from a witness, or by its next opening.

To drop warm leaders altogether would be simpler. But any election while two storage domains are down would then stop reads, revocations and the replacement of those nodes.

**What is left.** The only member of a shard has no such links. Only `keelhaul serve` has one, and its storage node goes back with it. Machines that are restored together with the connections between them count as several bad disks.
So does a leader that was frozen, together with a storage node, for the whole of the lost time.

**Cost.** With two storage domains down, a shard whose majority has also lost all its links waits for those domains, or for `catalog open`. A pong has one more field.

**Tests.** `p1_b_a_restored_member_that_nobody_can_correct_waits_for_the_notes`. The simulator of notes now also brings members back with their memory while witnesses are silent.

**Topic:** In the catalog.
