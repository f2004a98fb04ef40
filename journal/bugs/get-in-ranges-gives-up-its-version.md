# A get of 32 MiB or more gave up its slot, and with it its version

**Found by** an independent test of the clients.

**How it showed.** With more downloads than slots, a plain get of a name that was replaced meanwhile failed as not found, in Python and in Go.

**Cause.** It closed the stream that had brought its head, and its ranges joined the end of the queue.

**Fix.** It keeps that stream until every range has one. If they do not within 2 s, it reads the whole object through it.

**Tests.** `p4_d_a_large_get_does_not_give_up_its_slot_to_queue_for_its_ranges` and `TestP4dALargeGetKeepsItsStreamUntilItsRangesHaveBegun`.

**Cost.** One more slot for a round trip, and 2 s in a client that has none free. The ranges begin to be read together, when the last has its head.

**Topic:** In the clients and commands.
