# Small transfers and lists never ended on a slow link

**Found by** an independent test of the transport.

**How it showed.** Ten copies of four files of 50 KB shared 1 Mbit/s, and all timed out. A list at that rate ended as busy while another tenant was at its limit.

**Cause.** A peer counted as heard only at a whole frame, so a slow block made its connection silent, and its work began again on another. A page was dropped a second after it was made, though its blocks were leaving.

**Fix.** Any byte counts as hearing the peer, and is acknowledged. In Rust, work moves between connections to one gateway only after 4 s of silence. A page is overdue only if none of its blocks has left.

**What was set aside.** Counting bytes alone was not enough. With 32 connections taking turns on the link, the test still failed.

**Cost.** A connection that dies alone holds its small operations for longer, if there is no other gateway.

**Test.** `p5_j_small_transfers_whose_blocks_take_seconds_do_not_cancel_each_other`. No test covers the page, or Go's part.

**Topic:** In the clients and commands.
