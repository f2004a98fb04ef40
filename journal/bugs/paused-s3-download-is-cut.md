# A paused S3 download was cut short, and a rested pipe failed at once

**Found by** an independent test of the admitted bugs.

**How it showed.** Of 100 viewers who read nothing for 35 s, 7 to 9 got about 160 KB of 16 MiB. Separately, `cp -` failed within 0.1 s of its source's end, on a sound cluster, if it had once been paused while it redialled.

**Cause.** A front stops polling a download while its viewer's socket is full, but a wait that had begun went on counting. For the pipe, the excuse for its rest moved the deadline's start past the pause, and so cancelled the excuse for that.

**Fix.** [One clock](../one-clock.md), which is spent only by a wait that is being polled.

**Tests.** `o_82_a_reader_that_walks_away_from_its_wait_spends_no_time`, and the shared cases of the clock.

**Cost.** See that entry.

**Topic:** In the clients and commands.
