# Tenants were served round-robin at each shard and storage node

Each shard and storage node had its own queue in the gateway, in which tenants were served
round-robin. A limit on new requests protected the gateway's own cores. Nothing was refused.

**Status:** decided in the first version. **Replaced** by [one fair queue](../one-fair-queue.md), which
keeps a queue for each resource but changes who goes next, by [pacing the CPU](../pacing-the-cpu.md),
and by [the rules for overload](../overload.md), which refuse some work.

## The problem

Tenants had fair shares of a gateway's memory and stream slots, and we had taken that for fairness.
Then we ran one modest client beside another tenant's 32, all of whose streams were busy, on servers
with four cores. The modest one got **6% of its small gets,** after seven seconds each. It had its
slots and its pages. But every queue behind them was first come, first served, so its share of the
work was its share of the queue.

## The options that lost

| Option | Why not |
|---|---|
| One limit on the requests that a gateway runs at once | Requests for a dead shard or a stopped disk fill it, and everything waits. That breaks P5.e. |
| The same, but a request stops counting after some time | The time must be short for the sake of P5.e, and long to hold back anything. |
| The same, but a request stops counting when later ones have finished | One shard is always a little slower than the rest. All the greedy tenant's requests gather there, while the other shards' answers keep letting more in. |
| Refuse with `Busy` when the wait is long | Clients retry, so the work stays and the refusals are added to it. Stream slots already leave the excess with the client, at no cost. |

None of those was built. The third showed us the answer: a backlog always ends up in front of *one*
resource, so each resource needs its own queue.

## What we built

`crates/queue` was a semaphore whose permits went to the waiting tenants in rotation. There was one
in front of each shard's reads, scans and commits, and of each storage node's small and bulk reads
and writes. Each admitted about as much as kept its resource busy. A request's tenant travelled in a
task-local variable, as the list of what it waited for already did.

We learned three things on the way. These are single runs on a noisy machine, of the modest tenant
beside the greedy one.

- **The gateway's cores are a resource too.** With the gateway on one core, small gets had a p99 of
  4.5 s, with the queues or without, since the greedy tenant's requests sat in the runtime's queue
  of tasks. So new requests passed a *door*, which let only so many into each round of that queue.
  With 64 for each thread the p99 was still 4.3 s. With 16 it was **48 ms.** Short rounds make small
  batches, and a lone tenant lost up to a fifth of its speed, so the door acted only while a second
  tenant was active.
- **Counting writes does not measure them.** 256 writes to a node may be 256 MB, and the modest
  tenant's uploads of 1 MB took 2.8 s at the median. With a limit of 32 they took 0.4 s, but 32 is
  too few for the small writes of thousands of slow uploads. So a write was weighted by its size.
- **An exception for lack of memory let everything through.** A bulk read that could get no spare
  memory gave up its permit, so as not to wait for memory while holding it, and then went ahead
  without one. Under overload that was all of them. We had it keep the permit if it could have one
  page at once, and small gets went from 3.5 s to 0.3 s.

Long queues also made a chunk's three copies finish far apart. The last was not waited for after
100 ms, and was left to finish alone: 950 times a second in one run. We gave it as long again as the
first two took, if those were usually that slow, and gave the syncs of bulk chunks a queue of their
own. That left 260 a second.

## What it gained, and cost

[The tables](../runs/overload.md) have three alternating runs of each. Beside a greedy
tenant with any one kind of operation, the modest tenant got all its bytes, and its small gets
waited 0.2 s at worst in place of 4.3 s. At four times its capacity, the cluster moved a third more
than before.

**`small-get` cost 5% more CPU:** 138 us against 131, in six runs of each, and 74,000 a second
against 78,000. We put that down to shared counters, which each permit touches several times. Our
first implementation lost 7%, as it also looked up the node twice. `small-put` seemed to lose 12% in
three runs, and then gained 2% in six on another machine. `farm-mix` and bulk did not change by more
than their runs differ.

## Wrong guesses

- We expected a limit on running requests to win back the throughput that overload loses. But the
  profile under overload shows no one large cost, and most of the lost bytes are not wasted work:
  small operations go first, and take cores from bulk.
- We forgot that a name's commits ran in a task of their own, which had no tenant. So at first all
  tenants' puts shared one place in the queue.

## What it left

- A tenant with very many bulk uploads still lost a quarter of their speed. Repair looks twice,
  250 ms apart, and then copied chunks whose third copy was only waiting in the queue: up to
  120 MB/s of them. A later second look would have mended that, and delayed real repairs.
- A tenant with every kind of operation at once used up the gateway's spare memory, since each
  stream's first page was outside its tenant's share. The modest tenant's uploads were then very
  slow. A tenant's `streams` or `memory` quota bounds that, though we did not measure it.
- The queues were in gateways. A storage node sees forty gateways, and served those in the order in
  which they came.
