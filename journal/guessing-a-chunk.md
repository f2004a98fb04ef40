# A small get asks storage by name while it asks the catalog

That makes four crossings of the network in turn, where there were six. It takes about a quarter off the wait for an
object that was written lately, and does nothing for others.

**Status:** in force. [The chapter](../docs/design/guesses.md) has the rules. A guess now [goes by a chunk's age](long-round-trips.md#guesses), and [fewer objects leave home](bugs/load-ejects-every-storage-node.md).

## Where a get's time goes

[A build with trace points](patches/small-path-trace.patch) followed each request through its processes, on five cores of a
shared VM, with data in memory. Each cell is the mean, in microseconds, of the gets near that quantile.

| | To the gateway | The catalog, and back | To storage | In it | Back | To the client | All |
|---|---|---|---|---|---|---|---|
| `lone-get`, median | 62 | 180 | 89 | 106 | 82 | 85 | 604 |
| `farm-mix` without bulk, median | 232 | 299 | 119 | 135 | 108 | 134 | 1,028 |
| ... p99 | 417 | 817 | 307 | 401 | 266 | 316 | 2,525 |
| `farm-mix` from 4 clients, median | 287 | 434 | 155 | 141 | 137 | 148 | 1,302 |
| ... p99 | 576 | 1,152 | 220 | 332 | 530 | 305 | 3,115 |

The tail has no one place, and most of it is there without bulk. Each hop wakes a thread on a core that has gone idle. The
floor for six such hops is about 310 us. So only fewer hops in turn can gain much, and storage's are 35 to 45% of the wait.

## What it gains

| Waits in ms | Without | With |
|---|---|---|
| The prototype in that patch, which always writes to the home: `lone-get`, median, one run on five cores | 0.67 | 0.45 |
| 480 gets a second of what 180 puts a second have written, with no cache (a debug build on five cores): median | 1.86, 1.44, 1.31 | 1.46, 1.10, 0.98 |
| ... p99 | 5.98, 3.42, 3.20 | 5.09, 3.09, 2.72 |
| `farm-mix` for 7 s on 32 cores: get, median | 1.53, 1.47, 1.55 | 1.50, 1.42, 1.22 |
| ... p99 | 4.32, 4.13, 4.45 | 4.19, 3.89, 3.54 |
| ... put, p99 | 5.66, 5.95, 6.62 | 6.08, 6.01, 5.76 |
| ... CPU seconds a GB | 6.77, 6.50, 6.66 | 7.20, 7.09, 6.34 |
| `lone-get` on 32 cores, median | 0.78, 1.33, 0.97 | 0.74, 1.26, 0.99 |

In the second workload, half of the gets asked for a range that covers the object, and so made no guess. The rows for 32 cores are of one `make build`, with a switch, in random order, with the gateway's cache on. That VM's host was
busy: its cores waited for 44 to 110 s in each round of 170, and a run's waits follow its CPU. So the p99's ratio of 0.90 is
no more than likely.

**`lone-get` gains nothing.** It writes its objects as fast as it can, and then only 40% of the few guesses that are made are right. With 180
puts a second, all were, and 82% or more beside other heavy work. We think that saturated nodes are ejected for late seals, so that most objects are written away from
home, but did not confirm it. Writing to an ejected node would make puts wait for a slow disk, and so was not tried.

## The choices

- **The home is drawn by rejection,** from the name's hash. It then has the same chances as any group, and a change in one disk's
  fullness moves only a few names. A position in the cumulative weights would move nearly all.
- **A guess feeds the ordinary reader,** in place of its first read. The prototype had a second path for sending, with no rules
  for credit or slow clients.
- **Guesses have a limit of their own.** In the nodes' queues, those that waited for a dead shard would hold up other shards' reads.

## Wrong guesses

That objects left home because of uneven load, or because their bodies came in parts. Allowing for both changed nothing.

**Topic:** Speed. It saves a round trip for recent objects, and the tail is spread over every hop.
