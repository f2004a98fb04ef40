# Relays that opened the upload first stopped each other

**Found by** an independent test of the admitted bugs.

**How it showed.** Of 200 tasks on 16 slots, 184 to 198 failed as "too busy".

**Cause.** Uploads with no bytes took every slot, and then [their spare's](relays-take-every-slot.md). The downloads' spare filled with those whose uploads had none.

**Fix.** An upload whose pipe has given nothing leaves the queue after a second, until it has bytes. So every upload on a spare has a download that is open. Go's writers have always waited for bytes.

**Not chosen.** Never to open a stream before the first byte. A refusal would then come late on a client that has slots to spare.

**What remains.** A live upload, and one with the caller's key, keep their places, since only an open stream shows the one and keeps the other's key. Such a task should still open its download first.

**Test.** `p5_j_uploads_that_have_no_bytes_yet_do_not_take_every_slot`.

**Cost.** Such an upload joins the end of the queue when it wakes.

**Topic:** In the clients and commands.
