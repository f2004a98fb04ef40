# A nearly full gateway answered small downloads too early, and they ended as busy

**How it showed.** `p5_g_downloads_on_a_slow_link_all_end_while_others_wait_for_memory` failed once in CI,
and then in 5 runs of 24.

**Cause.** A small download queues its answer behind its blocks, and cannot then read them again if
[they are dropped](unread-sockets-starve-their-own-tenant.md). So it waits for them to leave while
memory is short. It took that to mean that somebody was waiting at that very moment. In a nearly full
gateway waiters come and go, and a download that looked between two of them lost its blocks to the next.

**Fix.** Memory also counts as short once the surplus has gone, which happens before anybody has to
wait for a page.

That narrowed it, and did not end it. Slots run out at 72% of the budget, where 1% of surplus is left, so a
download could still find neither a waiter nor a lack of surplus. So memory is short too from the 50% at which
slots are rationed. The test's streams hold about 70% from its start to its end, so none of its downloads can now be
answered early, whenever it looks.

**Test.** That test, unchanged. It printed `a download failed: Closed { code: 0x0101` without the fix, and
passed 32 runs of 32 with it. `p5_g_memory_is_short_between_two_waits_for_a_slot` has the gap alone, and printed
`it is not short` without the second half.

**Attempt to break it.** A second reader found no hang and no wrong answer in the first half, but found that gap.
Each half was then run in a gateway of 32 MiB, with 1,200 to 5,200 stalled downloads, of which a quarter came and
went. At each load, 32 downloads of 200 KB shared a slow connection. None failed or hung, at 63% of the budget or at
71% with waiters. But no block was dropped, so these runs did not meet the race itself.

**Cost.** From 73% of the budget on, or 50% in connections and slots, a small download holds its slot until its
blocks have left. That was not timed. One that was answered before a shortage began can end as `Busy` (O-40). That
breaks no promise: the libraries send it again, and it then waits for its blocks.

**Topic:** In gateways and the S3 front.
