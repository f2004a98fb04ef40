# A large download's head waited behind all other bulk

**Found by** an independent test of traffic, and on 256 machines.

**How it showed.** Downloads on a full network timed out "waiting for an answer".

**Cause.** The head shared a write with the first blocks, which wait for the CPU, for memory and for the pacer. Without a head, a client cannot tell a turn from a fault.

**Fix.** It waits for them for 100 ms at most. The S3 front still waits for the first block before it sends a status, so an object that cannot be read is not answered with 200.
A storage node is also asked for fewer large reads at once, and hedges count among them. Reads share the link, and at 50 Mbit/s 64 downloads, each hedged twice, had no block for 30 s.

**Tests.** `o_38_a_large_downloads_head_does_not_wait_for_its_blocks`, and the simulator's mutant `head-waits-for-bulk`.

**Cost.** In the client libraries, such a download may fail at its first read, and not when it is opened.

**Topic:** In gateways and the S3 front.
