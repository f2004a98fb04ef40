# A large flush was read once for each follower

**Found by** an independent test of live uploads.

**How it showed.** With flushes of 1 MiB and 20 followers at one gateway, storage sent each byte 17 times.

**Cause.** A relay kept 16 blocks, and left any larger growth to its followers.

**Fix.** It reads up to 8 MiB of growth in steps, and keeps 16 blocks for each follower. A flat 8 MiB would let a few uploads fill a small gateway.

**Cost.** A relay with many followers holds up to 8 MiB for 400 ms, within the budget.

**Test.** `l_d_a_gateway_reads_a_large_flush_once_for_all_its_followers`, which failed without the fix.

**Topic:** In gateways and the S3 front.
