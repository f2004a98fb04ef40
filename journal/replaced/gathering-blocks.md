# A client gathered eight blocks of a slow upload before it sent them

The client library held back up to eight blocks of a slow upload, for up to 1.2 s, and sent them
together. That cut the gateway's requests to storage nodes from 20,000 a second to about 5,700.

**Status:** decided in the first version. **Replaced** by [bursts](../bursts.md), which gather enough
to be erasure-coded. The set-up is that of [the work on the gateway's threads](../gateway-threads.md).

## Why

A slow upload sends a block three times a second, and each block became a request to three nodes.
Most of a request's cost is in waking threads. The gathering was done in the client because that
also saves the gateway's own wake-up, and costs the gateway no memory. The Go client was later given
the same.

## A mistake

At first the gathered blocks were released by the connection's timer, every 250 ms. Connections that
were dialled together have their timers fire together, so the whole farm's uploads left in four
waves a second. Small gets then had a median of 1.4 ms and a p99 of 8.7 ms.

We then had a stream decide as each block arrived, and left the timer only those that had stopped.
That gave a median of 1.3 ms and a p99 of 3.0 ms (in a later build, which had changes to storage
too).
