# A gateway with a full link failed uploads, and blamed storage

**Found by** an independent test of traffic, and on 256 machines.

**How it showed.** With 512 uploads through a link of 400 Mbit/s, about 200 attempts failed as "too few storage nodes answered", and the keeper repaired up to 1,397 chunks.

**Cause.** Credit followed memory alone, so the gateway held half a minute of its link. A seal's 20 s ran while the chunk's own blocks waited there. So did the deadline that the node was told.

**Fix.** Each read and write has [a timer that runs only in the node's turn](../a-peers-time.md), and bulk tells the node of no deadline. Windows and stripes are kept to what is passed on in a few seconds.

**Tests.** The simulator's `--only-load`, with the mutants `own-queue-counts-against-peers`, `credit-follows-memory-alone` and `stripes-follow-memory-alone`. On real processes, `p5_j_transfers_that_fill_the_gateways_links_wait_their_turn_and_none_fails`.

**Cost.** An append to a node that takes nothing now fails after 20 s, where it waited for the seal.

**Topic:** In gateways and the S3 front.
