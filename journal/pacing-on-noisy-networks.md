# The pacer keeps a reserve of blocks against noise, and is on by default

A window keeps more of its own blocks in the queue while that keeps running dry, up to a bound which comes from noise that is measured apart from the queue.
A short path with a long empty round trip is also allowed a longer queue outright. [The design chapter](../docs/design/pacing.md#how-long-the-delay-may-be) has the rules.

**Status:** replaced by [pacing by what remains in a pause](pacing-by-what-remains.md). It amends [the first pacer](pacing-bulk.md). **Not done:** see [the end](#what-is-left).

**Topic:** Sharing connections and memory.

## The problem

On sixteen virtual machines the pacer [let through a quarter of the bulk](runs/sixteen-machines.md). It aimed at a queue of 0.4 ms, and the network's jitter alone was more.
With jitter, stalls and tunnels, the model of links showed the same. These are the worst of eight mixes of processes and connections, as parts of what TCP alone carried:

| In the model | Before | Now | The queue's p99 now, where TCP's is 100 ms or more |
|---|---|---|---|
| Jitter of 1 ms | 7% | Over 90% | Under 6 ms |
| A path that is always 1 ms over its least | 5% | Over 90% | Under 6 ms |
| A process that loses 30% of its time | 75% | Over 90% | Under 25 ms |
| A tunnel whose ends stall | 4% | Over 90% | Under 30 ms |

## The options

| | What happened |
|---|---|
| Probe: widen the window, and keep that if the rate rises. Or keep to a floor under the best recent rate. | Not built. A process that widens takes from the others, so each of N sees a gain, and all end at TCP's queue. |
| Raise each process's *target* by its own noise. | Not built. Whoever has the lower target falls to one block. A reserve in blocks only makes rates unequal. |
| Grow the reserve while delay is under half of the usual. | 86 to 99% in the model. But a threshold gives the link to whoever meets it first: some processes had 6% of their share. |
| The same by the square of the shortfall. | Fair within three to five times. On `tc` links the queue ran away, and the p99 of gets was 293 ms. |
| Count only what both directions together fall short. | That cured the model, 152 ms to 2.6, but left 142 ms on `tc` links. On the machines it either stayed at half a block (244 MB/s of 822) or ran away (734). |
| Bound it by measured noise, and raise the target on slow short paths. | Chosen. [84 to 97% on the machines](runs/the-reserve-on-sixteen-machines.md). |

## Wrong guesses

- **A queue that is long enough is steady.** Only in the model. With both directions full, the two queues swing against each other by their whole length. On tunnels,
  delay varied by about its mean at every level from 1 to 100 ms. So dips can start the growth, and only something else can end it.
- **The model asked for turns as the driver does.** It did not. A stream that has a whole window of credit asks for no more, so that window never counted as the limit,
  and could only shrink. An older `cp` on a busy machine then stayed at one block, and took over 25 s for what takes 3. It now takes 2.0 to 2.8 s, against 1.7 to 1.8 unpaced. Six tests failed once the model did the same.
- **TCP's round trip tells a busy peer from a queue.** A peer that only receives credit acknowledges it with its answer. So one that sends no times is now presumed to be noisy.
- **Seals leave together.** The last cells of a coded chunk went with its seals wherever syncs were quick, and under the pacer they are. They then waited for longer on one link
  than on the next, and the keeper repaired 0.5 to 6 chunks a second.
- **A narrow link is paced as soon as its queue is found.** At 50 Mbit/s, the credit that was already out kept the queue full for 10 s, while paced streams got a block every 200 ms.
  Taking it back was tried, and removed. It also dropped the credit that was withheld, and with it the sender's request, which is made only once. The upload then waited for ever.
  Its unit test checked only that the credit was asked back. A second try should leave the withheld credit and the window alone.
- **A stripe whose credit we hold may always wait longer.** With 10 s for each, they can keep the pool full. At 50 Mbit/s, 9 and 22 coded uploads timed out in 30 s, against 2 and 3 with no pacing
  or no coding. A stripe now gets the time only while half of the pool is free. That did not mend it, and nor did the end of taking credit back.

## What is left

- The allowance for software on the path is fitted to one kind of network. A clean link with a round trip of 1.5 ms gets a queue of 5 ms that it does not need.
- Flat out, small operations gain nothing on those machines: 90% of the bulk takes a queue nearly as long as TCP's.
- **Coded uploads still time out more with the pacer, on a very narrow link.** With 72 transfers on gateways of 50 Mbit/s, 21 and 25 did in 30 s at a timeout of 10 s, against 2 and 3 unpaced.
  At the default of 30 s one did. Uploads had 18 to 24% of the link, against 28%. The wait for a stripe's memory has no bound, and is the first suspect.
- **The reserve costs latency on busy cores.** With its growth at zero, `gateway:flat` had a p99 of 14 to 37 ms and 90 to 95% of the link. [With it](../docs/benchmarks/congested.md), on busier cores, it had 172 to 385.
  No pair ran on quiet cores, and the scene of 2,400 connections is the first to run again.
- **Needless repair is not mended.** With those cells sent ahead of the seals, five scenes of ten still repaired 2 to 4 chunks a second, on overloaded cores.
- The cost on a wide link, and the table with older clients, were not measured.
- A node's disk is not paced. The clients' pacing of resumed transfers and the choice of CUBIC were not tried without, and stay.
