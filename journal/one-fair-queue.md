# One fair queue, and a short queue for the CPU

Every resource that tenants share now has the same `FairQueue`: each priority has its own permits, and of the tenants that wait, the one that holds least goes next.
A gateway starts work only as fast as keeps its scheduling delay short, because that is where a modest tenant really waited. This replaces
[Taking turns](taking-turns.md), which had a round robin, and a limit on new requests that it called the *door*.

## The problem

There were four schemes of admission: the memory budget's queues, a round robin in front of each shard and storage node, a door in front of the gateway's tasks, and
plain semaphores in the storage node. With all four, a modest tenant's small gets had a p99 of 1.5 s beside a greedy tenant. And at twice its capacity, a cluster
moved only 83% of its peak bytes.

All figures here are from one gateway, six storage nodes and two shards on four cores, with disks in memory. The modest tenant asks for 73 MB/s of small and bulk gets and puts.
The greedy one keeps 16,384 streams busy with all four. Unless a row says otherwise, it is one run of 5 s. The stages and the first three options were measured on one machine, and the rest on two others of about its speed.

## Where the modest tenant waited

We timed each stage of its small gets inside the gateway.

| p50 and p99, ms | Alone | Beside the greedy tenant |
|---|---|---|
| The door | 0 and 0 | 12 and 45 |
| The catalog's answer | 0.4 and 1.8 | 61 and 124 |
| The permit for a storage node | 0 and 0 | 0 and 0 |
| The storage node's answer | 0.5 and 2.4 | 57 and 129 |
| As the client saw it | 1.3 and 5.1 | 172 and 285 |

It hardly waited in any fair queue. It waited for a core, again after every hop. Each resource admitted enough to keep itself busy, which over six nodes and two shards was
thousands of requests, and all of those shared the same run queues in the order that they were woken.

## The options

| | Small get p99 | |
|---|---|---|
| The fair queues as they were, with the new rule | 285 ms | |
| About a tenth of the permits at each resource | 848 ms | The modest tenant's own requests no longer fitted, and a hop still took 20 ms. |
| About a fiftieth | 1,098 ms | A hop still took 8 ms. Thousands of requests that had begun cost CPU while they waited. |
| A limit on running requests, which follows the scheduling delay | not built | Every request would have to give its permit back before each wait for its client. One that forgot would count against its tenant for hours. |
| Every poll of a greedy tenant's tasks waits for a permit | not built | Those tasks hold permits of other resources, which the modest tenant needs. |
| **A rate of starting work, which follows the scheduling delay** | **22 to 25 ms** | Chosen. |

The *scheduling delay* is how long a task takes to run again after it sleeps for a millisecond. It includes the kernel's run queue, needs no baseline, and does not rise when a shard or a
disk stops. The permits are *spent*, and not held: one lot when a request starts, and more for each stretch of a bulk transfer. So a request that is stuck keeps nobody out (P5.e).

The rate falls by a tenth to a half after a tick that took over 3 ms, and rises by 3% after any other. A tenant that would be served next borrows from the coming refill, which took its wait for a
permit from 1.1 ms to nothing at the median. With that, and a floor that is half as high again, the p99 was 30 to 34 ms in three runs, against 1,475 to 2,851 for the first version and 7 to 10 alone.
[The tables](../docs/scale.md#overload) have each class. The price is that a greedy tenant of one class gets about a quarter less, since short queues leave the cores idle at times.

## Twice the capacity

Bytes were lost under overload because small operations, which move few bytes for their CPU, took the cores from bulk. So small work gets two thirds of each refill and bulk one third. Either can still use
every core when the other is idle, because the rate rises until they are busy. A lone tenant's target is 12 ms.

| MB/s, on two machines | At the capacity | At one and a half to two times |
|---|---|---|
| No pacing for a lone tenant | 470; 291 | 297; 242 |
| Equal shares, with targets of 8 and 20 ms | 457; 350 | 529; 362 |
| Two thirds for small work | 498; 345 | 504; 337 |

Equal shares moved the most, but at the capacity they raised the p99 of small gets from 0.5 s to 4.3 s. With two thirds it was 0.3 s.

We looked for a cost to a lone tenant that is not overloaded, with the target at 12 ms and at ten seconds. Pacing was slower in five of six pairs of flat-out runs, by 8% to 25%, when it always ran first.
With the order mixed, bulk gets averaged 466 against 464 a second, and small gets 18,100 against 20,400. Single runs differed by a quarter, so a small cost is not ruled out.

## The rule for who goes next

A round robin gives each tenant one permit in turn, whatever that weighs and however long it is kept. So a tenant with writes of 1 MB got nine times the share of one
with small writes, and one that kept its permits came to hold them all. The budget had a second queue for "modest" tenants to make up for that. Serving the tenant
that *holds least* needs no such patch. The `Backlog` that does so now orders the budget's waiters too, including those for a stream's first page, which had been
served in order of arrival.

Requests to a storage node now name their tenant, so its disk is shared fairly however many gateways a tenant uses. We have not measured that part: the drill has one gateway, and no real disk.

## What stays apart

- **The budget's ceilings.** They choose no tenant. They keep memory for the steps that free memory, and the tests of P5.g and P5.l depend on them.
- **Limits with no tenant:** handshakes, a client's own stream slots, the number of links, and the S3 front's memory.

## Wrong guesses

- We expected the wait to be for a first page, behind the greedy tenant's. The modest tenant never waited for a page.
- A download first paid before every read. While it queued, its client took its idle credit back, so it paid for sixteen blocks and read one. The greedy tenant got 8 MB/s. It now pays for eight reads at once.
- Moving the rate smoothly, so that the *mean* delay met the target, looked gentler than halving it. It oscillated, and the p99 was 36 to 1,480 ms. The rate controls how fast a queue grows and not its length, so it must fall sharply.
- We meant to leave a lone tenant alone, as the door did. But the same queue, with a longer target, is what keeps bulk moving under overload.

## Limits

- On a host whose scheduling delay is over 3 ms whatever the gateway does, the rate stays near its floor while two tenants are busy. On one such machine, a greedy tenant's downloads fell from 520 MB/s to 120.
  We raised the floor for that reason, and have not measured it there again.
- The delay is the gateway's own. A storage node that is short of CPU on another machine is held only by its fixed number of permits.
