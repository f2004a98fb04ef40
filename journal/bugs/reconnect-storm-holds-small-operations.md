# After a reconnect storm, small operations waited for 15 s

**Found by** an independent test of traffic, and on 256 machines.

**How it showed.** When 60 connections with 7,000 slow streams were dropped, at a gateway that stalled, the p99 of small gets went from 0.14 s to 11 s or more. The gateway was nearly idle.

**Cause.** Each transfer that resumed took a place in the window for small work. It did not end, so it kept that for four usual requests, and its connection's small gets queued behind it.

**Fix.** A transfer gives its place up as soon as it is known to be one. Large uploads, and downloads that resume, take their turns to begin apart from their client's small operations. No test shows that second change by itself.

**Test.** The storms of the simulator's `--only-load`, with the mutant `transfer-stays-in-the-window`.

**Cost.** Only the rate of permits bounds how many uploads begin at once.

**Topic:** In gateways and the S3 front.
