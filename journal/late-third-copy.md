# A write does not wait long for its third copy

A write succeeds with three synced copies, or with two if the third has not come in about as long
again as those two took. The third node is not given up at that point: its write goes on in the
background. A node is avoided only if it is often late.

**Status:** decided in the first version, and still in force. Slow nodes are now judged by [one
measure of health](peer-health.md). The set-up, and the terms *append* and *seal*, are those of [the
entry on uploads](uploads-as-appends.md). A small put is now [committed during the wait](long-round-trips.md).

## When is the third copy late?

Success needs three synced copies, or two if the third is down or late. We tried two meanings of
"late", with one of six storage nodes stopped for 45 ms in every 50, under `farm-peak`'s small
operations. Three alternating runs each:

| The third copy gets | Small put p50, ms | Small put p99, ms |
|---|---|---|
| 500 ms, as an append that lags does (`ce605e2`) | 5.5, 6.8, 6.6 | 55, 56, 55 |
| as long again as the first two took, from 2 to 100 ms (**kept**) | 2.6, 3.1, 4.5 | 10, 13, 20 |
| the same, with no slow node (one run) | 4.5 | 16 |

With the long wait, the slow node never counts as late, so it is never avoided. With the short
margin, lateness is the signal that moves new chunks elsewhere. A late seal is not cancelled; it
goes on in the background, so it costs a moment of risk and not a repair. Between 2% and 11% of
seals were late in these runs, with or without the slow node, so cancelling them would have kept the
keeper busy. For the same reason one late answer means nothing: a node is avoided only if it is late
over one time in five.

## A wrong guess: dropping a node as soon as it lags

At first each append was judged by itself: when two nodes had answered and the third had not within
the allowed lag, the third was dropped from the chunk, and was given no new chunk for two seconds.
The test that kills one node in mid-upload then failed in 4 runs of 16, on the loaded machine.
Traces showed two ways:

1. A healthy node paused briefly and was dropped. Then the real fault came before the seal, and one
   copy was left.
2. The next chunk was opened without the node that had paused, and the real fault came during that
   one.

Either way, a false alarm had used up the only spare. The fix was also simpler than what it
replaced. Each replica now has its own sequence of appends, followed by its own seal. A replica that
lags only causes the chunk to be sealed early. It is not dropped until two have sealed, and counts
if it is one of them. A node is skipped only if it lags again in a chunk that was opened when it was
already known to be slow. Copies are now counted only at the seal, and a small object no longer
waits for the whole allowed lag when a node is paused. That test then passed 14 runs of 14.

With 2,160 slow uploads and 3,840 slow downloads running, stopping a storage node for 5 s, or
killing it, gave no error. About 1,000 chunks were sealed early each time, and the worst second's
p99 for small operations was 36 ms and 80 ms.

**Topic:** Storing bytes. A long wait hid slow nodes, and dropping them at once failed writes.
