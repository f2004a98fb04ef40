# A nearly full gateway answered small downloads too early, and they ended as busy

**How it showed.** `p5_g_downloads_on_a_slow_link_all_end_while_others_wait_for_memory` failed once in CI,
and then in 5 runs of 24.

**Cause.** A small download queues its answer behind its blocks, and cannot then read them again if
[they are dropped](bug-unread-sockets-starve-their-own-tenant.md). So it waits for them to leave while
memory is short. It took that to mean that somebody was waiting at that very moment. In a nearly full
gateway waiters come and go, and a download that looked between two of them lost its blocks to the next.

**Fix.** Memory also counts as short once the surplus has gone, which happens before anybody has to
wait for a page.

**Test.** That test, unchanged. It printed `a download failed: Closed { code: 0x0101` without the fix, and
passed 32 runs of 32 with it.

**Cost.** From 73% of the budget on, a small download holds its slot until its blocks have left. That was
not timed. One that was answered while there was still a surplus can end as `Busy`, and the libraries
send it again.
