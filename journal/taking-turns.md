# Taking turns

**Replaced** by [One fair queue](one-fair-queue.md), which keeps a queue for each resource but changes who goes next, and by [the rules for overload](overload.md),
which refuse some work.

Each shard and storage node had its own queue in the gateway, in which tenants were served round-robin, and a limit on new requests protected the gateway's own
cores. Nothing was refused. Below, a *line* is such a queue, a *turn* is a permit from it, and the *crowd* is a greedy tenant's requests.

## The problem

Tenants had fair shares of a gateway's memory and stream slots, and we had taken that for fairness. Then we ran one modest client beside another tenant's 32, all of
whose streams were busy, on servers with four cores. The modest one got **6% of its small gets,** after seven seconds each. It had its slots and its pages. But every queue behind them
was first come, first served, so its share of the work was its share of the queue.

## What we considered

| | Why not |
|---|---|
| One limit on the requests that a gateway runs at once | Requests for a dead shard or a stopped disk fill it, and everything waits. That breaks P5.e. |
| The same, but a request stops counting after some time | The time must be short for the sake of P5.e, and long to hold back anything. |
| The same, but a request stops counting when later ones have finished | One shard is always a little slower than the rest. The whole crowd gathers there, while the others' answers hold the limit open. |
| Refuse with `Busy` when the wait is long | Clients retry, so the work stays and the refusals are added to it. Stream slots already leave the surplus with the client, at no cost. |

None of those was built. The third showed us the shape of the answer: a crowd always ends up in front of *one* part, so each part needs its own line.

## What we built

`crates/queue` is a semaphore whose permits go round the waiting tenants. There is one in front of each shard's reads, scans and commits, and of each storage node's
small and bulk reads and writes. Each admits about as much as keeps its part busy. A request's tenant travels in a task-local, as its waits already did.

Three things were learned on the way. These are single runs on a noisy machine, of the modest tenant beside the crowd.

- **The gateway's cores are a part too.** With the gateway on one core, small gets had a p99 of 4.5 s, lines or not: the crowd sat in the runtime's queue of tasks. So new requests pass a *door*, which lets only so many into each
  round of that queue. With 64 a thread it was still 4.3 s. With 16 it was **48 ms.** Short rounds make small batches, and a lone tenant lost up to a fifth of its speed, so the door acts only while a second tenant is about.
- **A count is no measure of writes.** 256 appends may be 256 MB, and the modest tenant's 1 MB uploads took 2.8 s at the median. With 32 they took 0.4 s, but 32 is too few for thousands of slow uploads' small appends. So a write weighs by its size.
- **An exception for short memory was a hole.** A bulk read that could get no surplus gave up its turn, so as not to wait for memory while holding it, and then went ahead without one. Under overload that was all of them. It now keeps the turn if it can have one page at once, and
  small gets went from 3.5 s to 0.3.

Long lines also part a chunk's three copies. The last was given up after 100 ms, and left to finish alone: 950 times a second in one run. It now gets as long again as the quorum took, if the quorum's seals
are usually that slow, and bulk seals have a line apart. That left 260.

## What it gave, and cost

[The tables](../docs/scale.md#overload) have three alternating runs of each. Beside a crowd of any one class, the modest tenant now gets all its bytes, and its small gets wait 0.2 s at worst in place of 4.3. At four times the capacity the cluster moves a third more than it did.

**`small-get` costs 5% more CPU:** 138 us against 131, in six runs of each, and 74,000 a second against 78,000. We put that down to shared counters, which each turn touches several times. The first version lost 7%, as it also looked up the
node twice. `small-put` seemed to lose 12% in three runs, and then gained 2% in six on another machine. `farm-mix` and bulk did not change by more than their runs differ.

## Wrong guesses

- We expected a limit on running requests to win back what overload loses, as the notes on scale had said. The profile under overload is flat, and most of the lost bytes are not lost work: small operations go first, and take cores from bulk.
- We forgot that a name's commits run in a task of their own, so at first all puts shared one place in line.

## What is left

- A crowd of bulk uploads still costs a quarter of their speed. Repair looks twice, 250 ms apart, and then copies chunks whose third seal is only waiting in line: up to 120 MB/s of them. A later second look would mend that, and delay real repairs.
- A crowd of every class at once uses up the gateway's surplus, since each stream's first page is outside its tenant's share. The modest tenant's uploads then crawl. A tenant's `streams` or `memory` quota bounds that crowd, though we have not measured it.
- Lines are in gateways. A storage node sees forty of them, and serves those in the order they came.
