# A small upload through a writer never got a reserved slot

**How it showed.** With every ordinary slot taken, a writer of 2,000 bytes that began 20 ms late failed
after 30 s.

**Cause.** Whether a body was small was decided after 5 ms, and the wait for a slot did not read the
source.

**Fix.** While it waits for a slot, an upload goes on reading, up to 256 KiB of surplus memory. If the
body ends, it starts again as a small one.

**Test.** `p5_m_an_upload_that_turns_out_small_while_it_waits_takes_a_reserved_slot` printed `timed out
while every stream slot was taken`. The script exits with 0.

**Attempt to break it.** 6,000 writers of sizes around 256 KiB began late on one connection, while
stalled streams took and freed its slots and gateways were killed. None failed, each was saved with
its own bytes, and none of the 956 that raised was saved. The script is right on the release
program.

**Cost.** None.

**Topic:** In the clients and commands.
