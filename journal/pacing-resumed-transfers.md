# Interrupted transfers resume in turn

A client lets its transfers resume one after another, as far apart as twice the delay that it measures. We chose
this over a fixed spread in time, and over a limit at the gateways.

**Status:** in force. [The design](../docs/design/failure.md#a-gateway-fails) has the rule.

## The problem

After a power cut of [the large run](runs/scale.md#faults), 200,000 transfers resumed at once, and the p99 of
small operations took 25 s to come back. The network was full.

Our first rehearsal showed nothing. On loopback, eight clients' transfers all resumed within a second or two, with
or without pacing. `drill resume` therefore puts four clients behind a link of 145 MB/s that they fill to 70%.

## The options

One run each, side by side on six cores. A second's p99 varied from 14 to 92 ms before the fault.

| Turns are apart by | Worst second's p99 from 5 s after the fault, ms | Downloads at full rate after, s |
|---|---|---|
| Nothing | 1,565 | 2 |
| The quickest connection's delay | 135 | 7 |
| Twice the slowest connection's | 168 | 13 |

We took twice the quickest. With the second row the p99 stayed near twice the usual for 14 s, and with the third
one slow gateway would hold up every transfer.

| Not built | Why |
|---|---|
| A random wait of up to 10 s | It would be as slow when one gateway dies on an idle network. |
| A limit on resumptions at the gateway | A resumption is cheap there. It is the bytes after it that fill the queues, which may be anywhere on the way. |

**Topic:** Failure, repair and collection. Resuming all at once kept the network full.
