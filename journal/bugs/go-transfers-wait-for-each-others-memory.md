# Go's transfers waited for ever for each other's memory

**Found by** an independent test of the transport.

**How it showed.** Downloads at a busy gateway stood until they timed out. Idle follows stopped every other read. With more writers than slots, none moved.

**Cause.** A stream granted no credit while it waited for its head, which the gateway held back for the first block. A stream's last credit was never taken back, and a watch was never asked for any. A writer with no slot could take the last pages, and could not free them.

**Fix.** The wait for a head grants credit as a read does. Credit that is unused for 2 s goes back if some transfer has none, and is granted again only when the gateway asks. A writer takes only surplus until it has a slot.

**Cost.** While memory is exhausted, a follow whose writer wakes takes one more round trip.

**Test.** `TestAStreamThatWaitsForItsHeadAnswersAWant`, `TestIdleFollowsGiveUpTheirLastPages` and `TestWritersThatWaitForSlotsLeaveMemoryToThoseThatHaveThem`.

**Topic:** In the clients and commands.
