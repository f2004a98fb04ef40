# A gateway starts work only as fast as its cores can run it

A gateway measures how long a ready task waits for a core, and limits the rate at which it starts
work so that this wait stays short. Tenants share that rate through
[a fair queue](one-fair-queue.md). Beside a greedy tenant, it took the p99 of a modest tenant's
small gets from 1.5 s or more to about 30 ms.

**Status:** decided in the second version, and still in force, beside [a window](a-window-for-small-work.md). It replaces the *door*, a fixed limit
on new requests that came with [the round robin](replaced/round-robin-tenants.md).

## The problem

Although every shard and storage node had a queue for each tenant, a modest tenant's small gets had
a p99 of 1.5 s beside a greedy tenant. And when it was offered twice its capacity, a cluster moved
only 83% of its peak bytes.

All figures here are from one gateway, six storage nodes and two shards on four cores, with disks in
memory. The modest tenant asks for 73 MB/s of small and bulk gets and puts. The greedy one keeps
16,384 streams busy with all four. Unless a row says otherwise, it is one run of 5 s. The stages and
the first three options were measured on one machine, and the rest on two others of about its speed.

## Where the modest tenant waited

We timed each stage of its small gets inside the gateway.

| Stage | Alone: p50 and p99, ms | Beside the greedy tenant: p50 and p99, ms |
|---|---|---|
| The door, which limited new requests | 0 and 0 | 12 and 45 |
| The catalog's answer | 0.4 and 1.8 | 61 and 124 |
| The permit for a storage node | 0 and 0 | 0 and 0 |
| The storage node's answer | 0.5 and 2.4 | 57 and 129 |
| As the client saw it | 1.3 and 5.1 | 172 and 285 |

It hardly waited in any fair queue. It waited for a core, and did so again after each answer from
another node. Each resource admitted enough to keep itself busy, which over six nodes and two shards
was thousands of requests, and all of those shared the same run queues in the order that they were
woken.

## The options

| Option | Small get p99 | Verdict |
|---|---|---|
| The fair queues as they were, with the rule that the tenant which holds least goes next | 285 ms | |
| About a tenth of the permits at each resource | 848 ms | The modest tenant's own requests no longer fitted, and a request to another node still took 20 ms. |
| About a fiftieth | 1,098 ms | Such a request still took 8 ms. Thousands of requests that had begun cost CPU while they waited. |
| A limit on running requests, which follows the scheduling delay | not built | Every request would have to give its permit back before each wait for its client. One that forgot would count against its tenant for hours. |
| Every poll of a greedy tenant's tasks waits for a permit | not built | Those tasks hold permits of other resources, which the modest tenant needs. |
| **A rate of starting work, which follows the scheduling delay** | **22 to 25 ms** | Chosen. |

The *scheduling delay* is how long a task takes to run again after it sleeps for a millisecond. It
includes the kernel's run queue, needs no calibration, and does not rise when a shard or a disk
stops.

The gateway makes permits at some rate, and work *spends* them and does not hold them. A request
pays once when it starts, and a bulk transfer pays again for each further stretch. So a request that
is stuck keeps nobody out (P5.e).

The rate falls by between a tenth and a half after a measurement of over 3 ms, and rises by 3% after
any other, but never falls below a floor. A tenant that would be served next may borrow from the
permits that are about to be made, which took its median wait for one from 1.1 ms to nothing. With
that, and a floor that is half as high again, the p99 was 30 to 34 ms in three runs. It was 1,475 to
2,851 ms in the first version, and is 7 to 10 ms with no greedy tenant.
[The tables](runs/overload.md) have each kind of operation.

The price is that a greedy tenant with only one kind of operation gets about a quarter less, since
short queues leave the cores idle at times.

## One tenant that asks for too much

Throughput in bytes fell under overload because small operations, which move few bytes for their
CPU, took the cores from bulk. So small work gets two thirds of the new permits, and bulk one third.
Either can still use every core when the other is idle, because the rate rises until the cores are
busy. With only one tenant, the target for the scheduling delay is 12 ms.

| Pacing | MB/s at the capacity, on two machines | MB/s at one and a half to two times the capacity |
|---|---|---|
| No pacing for a lone tenant | 470; 291 | 297; 242 |
| Equal shares for small work and bulk, with targets of 8 and 20 ms | 457; 350 | 529; 362 |
| Two thirds for small work | 498; 345 | 504; 337 |

Equal shares moved the most, but at the capacity they raised the p99 of small gets from 0.5 s to
4.3 s. With two thirds it was 0.3 s.

We looked for a cost to a lone tenant that is not overloaded, with the target at 12 ms and at ten
seconds. Pacing was slower in five of six pairs of runs at full load, by 8% to 25%, but it had
always run first. With the order mixed, bulk gets averaged 466 against 464 a second, and small gets
18,100 against 20,400. Single runs differed by a quarter, so a small cost is not ruled out.

## Wrong guesses

- We expected the wait to be for a stream's first page of memory, behind the greedy tenant's. The
  modest tenant never waited for a page.
- A download first paid before every read. While it queued, its client took its idle credit back, so
  it paid for sixteen blocks and read one. The greedy tenant got 8 MB/s. It now pays for eight reads
  at once.
- Moving the rate smoothly, so that the *mean* delay met the target, looked gentler than halving it.
  It oscillated, and the p99 was 36 to 1,480 ms. The rate controls how fast a queue grows and not
  its length, so it must fall sharply.
- We meant to leave a lone tenant alone, as the door did. But the same queue, with a longer target,
  is what keeps bulk moving under overload.

## Limits

- On a host whose scheduling delay is over 3 ms whatever the gateway does, the rate stays near its
  floor while two tenants are busy. On one such machine, a greedy tenant's downloads fell from
  520 MB/s to 120. We raised the floor for that reason, and have not measured it there again.
- The delay is the gateway's own. A storage node that is short of CPU on another machine is held
  only by its fixed number of permits.

**Topic:** Sharing connections and memory. A modest tenant had waited for a core, and not in any queue.
