# After a reconnect storm, small operations still waited for 6 s

**Found by** the independent test of traffic that showed [the first such wait](reconnect-storm-holds-small-operations.md), which was run again after that fix.

**How it showed.** 60 connections with 7,000 slow streams were dropped, at a distant gateway that was stopped for half of the time. The p99 of small gets went from 0.13 s to 5.5 s, and the backlog lasted 15 s.

**Cause.** The window for small work shrank whenever ticks were late and requests took over 20 ms. A busy host and a long path make both true for ever, so it stayed at its least, 640 permits.
The steady load needs about 620. Anything more, such as the short downloads that resume, made a backlog that had almost no room to drain.

**A wrong guess** was that the starts of transfers were in the way. Permits of their own alone left the p99 at 7.7 s. With those and no window, the worst second's was 0.45 s.

**Fix.** The window shrinks only while requests also take twice their *calm* time, which is what they have taken while none had to wait to begin. The starts of transfers keep their own permits, in place of a second turn for each client.

In one run of a debug build on busy cores, the p99 of gets was then 1.0 s in the worst second, and its usual 0.13 s again within four. That misses the aim of twice the steady one. With no window, a release build had 0.45 s, which includes the handshakes.
Another run, beside far more load than its cores could serve, was slow before the drop and shows nothing.

**Tests.** `p6_a_busy_host_and_a_long_path_do_not_close_the_window` and `p6_a_small_request_does_not_wait_for_transfers_that_begin`.

**Cost.** An overload that builds up over much more than five seconds passes for calm, until requests take 400 ms. A gateway that has a backlog from its start never learns its calm time, and is as it was.

**Topic:** In gateways and the S3 front.
