# A transfer whose bytes are moving is never failed, and a connection is not blamed for its own queue

Each connection keeps a small record of when its blocks last crossed. Timeouts, take-backs and the
judging of gateways all ask it before they act, and the scheduler bounds how long any stream waits.
Congestion control is left to the host.

**Status:** in force, in Rust and Go. It narrows the forcing of CUBIC in [the sending order](sending-order.md).

## The problem

Every timer had been chosen on a local network, where a queue lasts a millisecond. On a slow link a
connection's own queue lasts seconds, and four rules took that for a fault.

| Scene | Before | Cause | After |
|---|---|---|---|
| 30 MB at 4 Mbit/s, through two gateway restarts | Failed | The second attempt's catching up counted as no progress, and the draining gateway saved no checkpoint. | 73 s, where the link needs 62 |
| `cp -r` of 100 files of 1 MB and 1,300 of 200 KB, down at 50 Mbit/s | Failed after 40 s | All of bulk got one block in 33, in turns of 8. | 60.5 s, where the link needs 60 |
| Four uploads of 20 MB at 80 ms with 1% loss | 12 of 12 failed. With one gateway, 110 s. | A ping waited behind the upload's blocks, and the gateway had nothing to say meanwhile. CUBIC made the queue long. | 3.7 to 4.1 s, and no gateway left |
| `cp -r` of 200 files of 200 KB at 5 Mbit/s | Failed both ways | Late pings cancelled small operations. Credit was taken back while its blocks waited their turn. A small put's deadline ran while its body arrived. | 67.5 s each way, where the link needs 67, and no attempt failed |

## The choices

- **A sign of life from the gateway, or TCP's acknowledgements.** `TCP_INFO` needs `unsafe`, is Linux's
  own, and stops at the first proxy. It also shows a paused gateway as alive until its window is full.
  So the gateway pings when blocks arrive and it has been quiet. A new frame was not needed, and older
  clients count a ping as a sign of life too. `TCP_INFO` was not built.
- **How long silence may last.** A lost packet holds up everything behind it, so a fixed 600 ms cannot
  suit 80 ms with loss. Four smoothed round trips are added, which on a local network is nothing. One
  sample counts for 2 s at most, so that a gateway's pause earns it little.
- **Whose queue it is.** To excuse every connection that moves would never leave a gateway behind a bad
  link of its own. So one is excused only while it carries an eighth of what the busiest does. Its lag
  still steers small operations, for which the cause makes no difference.
- **How long a download may wait.** To excuse it whenever its connection is busy would let a neighbour
  hide a stuck download. The scheduler now bounds a turn, so the client counts the blocks that go by.
- **A small put's deadline** is lifted at the gateway, if the end mark has not come within 10 ms. A
  client cannot know that its link is slow when it opens its first 256 puts.
- **Congestion control.** CUBIC was forced because BBR cost the sender a fifth more CPU on loopback. On
  a lossy link it costs far more than that. [The benchmark](../docs/benchmarks/links.md) has the figures.
  We first left it to the host everywhere, and two measurements said otherwise for a local network. With BBR, `bulk-get`
  moved 2,923 MB/s at 5.01 s/GB, against 3,322 at 4.52 with CUBIC, and was worse in three pairs of three. And on a
  link that had just been slowed to 2 MB/s, a small answer waited behind 1.5 to 2.2 MB, which failed the test of P5.h.
  So a socket asks for CUBIC if the kernel timed its handshake at under 0.5 ms. That one reading of `TCP_INFO` is `unsafe`.

## Wrong guesses

That fair turns would be enough for many small downloads. The first test of 100 on one connection still
timed out, before their heads had come. Only the first caller in the pool's queue asked for a slot, so
each round trip brought eight, and on that link a round trip took most of a second. The first caller
now asks for those behind it too.

That a burst would spread itself over the pool. With Reno at 5 Mbit/s, 80 ms and 1% loss, Go carried 33% of
plain TCP's rate up and 39% down, and `cp` 61% and 74%: most files had gone to the first connection before the
others were made. BBR hides that, since one connection can fill the link. A connection now takes two streams
while the pool's first dials are under way, for a second at most. That gave Go 51% and 67%, and `cp` 70% and
63%, in single runs that scatter widely. The rest is the luck of which connection gets the few large files. To
mend that, a file would have to move between connections, or be spread over them.

## What is left

A wait for a slot still counts against the timeout, so more transfers than the pool has slots can end as
`Busy` on a link that is slow enough. A packet that is lost three times running still looks like a dead
gateway: the transfer then goes on through another.

**Topic:** Sharing connections and memory. On a slow link, a connection's own queue looked like a fault.
