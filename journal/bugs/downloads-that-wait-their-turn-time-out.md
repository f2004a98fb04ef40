# Downloads that only waited their turn timed out

**Found by** an independent test of traffic.

**How it showed.** 480 downloads shared 10 Mbit/s. Between 54 and 158 failed in a minute, while every second brought a megabyte.

**Cause.** The client took a pong with no block before it to mean that no stream was waiting. Pongs pass the blocks that the pacer holds.

**Fix.** [One clock](../one-clock.md). Any blocks on its connection refill a transfer's time.

**Tests.** `t_41_a_stream_that_has_begun_hears_of_every_block_of_its_connection`, `TestT41ADownloadWaitsWhileItsNeighboursBlocksComeSeldom`, and the shared cases of the clock.

**Cost.** See that entry.

**Topic:** In the clients and commands.
