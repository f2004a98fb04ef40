# A gateway holds bulk back by the delay that it measures, and its connections take turns in one window

One end of each connection paces both directions: its own blocks, and the credit for its peer's. The delay of each direction comes from
the kernel's times of arrival. [The design chapter](../docs/design/pacing.md) has the rules, and [the benchmark](../docs/benchmarks/congested.md) the figures.

**Status:** [amended for noisy networks](pacing-on-noisy-networks.md), and now on by default. **Not done:** see [the end](#what-is-left).

**Topic:** Sharing connections and memory.

## The problem

On loopback a small get's p99 was 4 ms. On a link that bulk filled it was a second, and with 2,400 connections ten. A plain datagram's round trip
showed where: 146 ms in the switch's queue, which a get crosses about three times. Neither the order within a connection nor a separate connection helps against that.

## The options

| | p99 of gets, ms: a gateway's link; 2,400 connections | Why not |
|---|---|---|
| TCP alone, CUBIC or BBR | 1,000; 10,000 | |
| A fixed rate for each process's own bulk | 256; not run | The way in still queues. |
| A window for each connection, by pings and TCP's round trip (a prototype) | 17; 7,400 | Busy cores passed for a queue, and cost bulk 23 to 32%. Thousands of floors fill any link. |
| One-way delay, and a window that the process shares | See the benchmark | Chosen. |

The prototype's connections each had less than a block of window, and so sent at moments of their own. Arrivals like that make a queue by chance:
at 90% of the link, its p99 is about 22 blocks (computed). A shared window is a closed loop, whose queue cannot be longer than it is. In the model of links, 16
connections and 2,400 both keep the queue's p99 at 1.1 to 1.3 ms, with over 99% of 400 or 500 Mbit/s used.

## The choices

- **One end paces both ways.** If storage nodes paced their answers, seven of them would share a gateway's link with no common window. So a storage node reads ahead of its
  credit and asks, and the gateway grants as its link has room. Credit for a read thus does not wait for a disk. Clients only stamp their writes, which took Go about 120 lines.
- **Every write is stamped.** A read gives only the arrival of its *last* byte. A stamp on pings alone would measure from a ping to whatever came after it, which again counts a busy reader as a queue.
- **The clocks' difference is bounded, and not estimated.** The two transits add up to a round trip, and neither queue is negative. While a queue never empties, drift still
  leaks in: 200 ppm gave the model a queue of 5 ms. A pause of 10 to 20 ms every 2 s brought that to 1.7, for 0.3% of the link.
- **The law is FAST TCP's:** a window is steady with a fixed number of its own blocks in the queue. That is fair among windows, and fills a slow link, with no separate rule. It also
  keeps each window at a block or more, so there are no gaps to time. One block and 0.3 ms gave the model 1.4 to 1.8 ms. Half a block and 0.2 ms gave 1.1 to 1.3, for the same use.
- **The crowd goes by the least of three delays,** and a connection whose delay is under a quarter of the crowd's leaves it. It stays away for a second: without that, one fast link among
  slow ones got 22% of its rate, since its own queue looked like the crowd's as soon as it had one. With two delays, six separate links could fall to 81%.
- **S3 sockets have no frames,** so a block there counts for a round trip. Waiting for acknowledgements was not built: with packets of 16 KiB or more a lone block is acknowledged 40 ms
  late, which would look like a queue and keep the window at one block.

## What went wrong

| Guess | What happened |
|---|---|
| TCP's round trip can always bound the delay. | It is an average of eight. A connection with a rare turn reported a tenth of the queue, and a rival's queue was forgotten. Narrow windows on short paths now go by the times alone. |
| It need be read only once a queue is suspected. | For a client that sends no times it is part of the suspicion, so those were never paced. The model gave the figure unasked, and passed. It now asks as the driver does. |
| A new connection's first ping says that its path is clear. | It went through the queue, and became the base. 2,400 new connections then all began unpaced. Only samples beside moving bulk count now. |
| A window is enough on a long path. | Turns came in clumps, which made the target's delay with 60% of the link in use. Spacing the crowd's turns gave 81 to 86%. |
| A window may start from the rate at which the queue was found. | Credit that was already out took 5 s to spend, and the window was then 3 blocks on a path of 30. It now follows the rate until its first grant. |
| Waiting longer for the last seal stops needless repair. | The keeper saw the other replicas sealed, and repaired 4 to 8 chunks a second all the same. The seals now leave together. One run since, on starved cores, still repaired 3 a second, so this is not shown to be mended. |
| A turn for each connection is enough. | Within one, a stream could wait behind the others' runs of credit for as long as they liked. One `cp` failed on a link of 50 Mbit/s and 80 ms on overloaded cores, perhaps for that reason. Each stream now gets a block in 4 s. |

## What it costs

At a few hundred Mbit/s a turn is one block, and each has a write and a wake-up at both ends. In a debug build the servers took 2.8 cores on a full gateway's link, against 1.7.
With six shared cores that, and not the network, set the p99: a plain round trip's was 4 to 7 ms, and a get's 35 to 40. Turns of two blocks gave the model a longer queue, and less of the link.

## What is left

- **Disks.** A node's bulk writes are not held back by the delay of its small syncs, and that wait was not traced.
- **Nothing was deleted.** The clients' pacing of resumed transfers also spares cores, which this does not, and it was not tried without. Nor was the choice of CUBIC.
- Only seals, take-backs and the striper's test for a burst know that a wait is our own. Hedged reads and a stripe's 2 s do not.
- `bench/links` was run only in part, on overloaded cores, and before the last mends. Uploads at 50 Mbit/s and 80 ms had 81% of plain TCP, and 67% with 1% loss, which is worse than its page says.
- Each part's own gain is from the model, or from single runs.
