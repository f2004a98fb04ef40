# The gateway sends each block to all three storage nodes itself

The gateway sends its own copy of each block to each storage node, which is called *fan-out*. We
also built a *chain*, in which it sends one copy and each node passes it to the next. The chain cost
5 to 20% more CPU in all, and cannot leave a slow node out.

**Status:** decided in the first version, and still in force. The set-up is that of [the work on
direct writes](direct-writes.md).

## The comparison

The chain (`b1aac55`, removed in `475d95a`) passed each request on while it stored it. It waited for
a request's whole body first, up to 1 MiB, and survived no failure.

| Figure | Fan-out (**kept**) | Chain |
|---|---|---|
| `bulk-put`, MB/s | 566, 552 | 524, 403 |
| the same, gateway's CPU, s/GB | 2.9, 2.9 | 1.8, 2.0 |
| the same, storage nodes' | 4.0, 4.1 | 5.8, 6.4 |
| `farm-peak`, gateway and storage cores | 2.43, 2.40 | 2.60, 2.56 |
| the same, small put p99, ms | 32, 105 | 63, 37 |
| `farm-mix`, gateway and storage cores | 2.70, 2.89 | 3.18, 3.04 |
| the same, small put p99, ms | 72, 35 | 60, 63 |

The latencies decide nothing. Either way a byte is encrypted or decrypted seven times in the
servers. But the chain spreads that over 12 or more connections in place of 6, which probably makes
batches smaller. It also cannot leave a slow node behind without being rebuilt. It would win where a
gateway's network card is the limit, which at the farm's 375 MB/s for each gateway it is not.

## When storage is behind

Two things made an overload worse, and `76e2090` changed both.

- *Appends*, the requests that carry blocks to a node, averaged 35 KB, since each took whatever had
  come. Now, while one is in flight, the next waits for 32 blocks or for the answer. That saves 4%
  in `bulk-put` (8.1, 8.5, 8.3 s/GB against 8.9, 8.8, 8.6).
- With every node slow, 70 copies a second were given up merely for being the last of their three.
  Now a copy may lag by eight times what the other two usually take for a write. That change was not
  measured apart.

**Topic:** Storing bytes. A chain of nodes cost 5 to 20% more CPU.
