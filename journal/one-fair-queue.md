# At every shared resource, the tenant that holds least goes next

Each shard, storage node and disk, and a gateway's own CPU, has a *fair queue* in front of it, which
hands out a limited number of *permits* to use it. Of the tenants that wait, the one that holds the
fewest goes next. Small operations and bulk have separate permits.

**Status:** decided in the second version, and still in force. It replaces [serving tenants
round-robin](replaced/round-robin-tenants.md). This rule alone did not shorten a modest tenant's wait;
[pacing the gateway's CPU](pacing-the-cpu.md) did, and that entry has the figures.

## The problem

There were four schemes for admitting work: the queues of the memory budget, a round robin in front
of each shard and storage node, a limit on new requests in front of the gateway's tasks, and plain
semaphores in the storage node.

## Why not a round robin

A round robin gives each tenant one permit in turn, however large the request is and however long
the permit is kept. So a tenant with writes of 1 MB got nine times the share of one with small
writes, and one that kept its permits came to hold them all. The memory budget had a second queue
for "modest" tenants to make up for that.

Serving the tenant that *holds least* needs no such exception. The same code now orders those that
wait for memory too, including for a stream's first page, which had been granted in order of
arrival.

Requests to a storage node now name their tenant, so its disk is shared fairly however many gateways
a tenant uses. We have not measured that part: our benchmark has one gateway, and no real disk.

## What stays apart

- **The budget's limits for each purpose.** They choose no tenant. They keep memory for the steps
  that free memory, and the tests of P5.g and P5.l depend on them.
- **Limits with no tenant:** handshakes, a client's own stream slots, the number of connections
  between servers, and the S3 front's memory.

**Topic:** Sharing connections and memory. A round robin gave more to tenants with large requests.
