# Under overload, new work is refused before anything is written

A request carries its deadline to every node that works on it, and work whose time has run out is
dropped. A new request is refused if its own tenant has waited three seconds in a queue that it
needs, and work that has begun is never refused. So a burst of load leaves no backlog behind it.

**Status:** decided in the second version, and still in force. Clients retry such refusals only as
far as [a budget](retry-budget.md) allows.

## The problem

On 159 machines, a 12 s burst of writes to popular names stopped puts for 67 s after it had ended,
and 62,093 calls failed while `top` said that the cluster was healthy. The races in the old catalog
began it, and they are gone. What kept it going was general:

- No node knew when its client would stop waiting, so each did work whose result nobody wanted.
- Queues were bounded by the memory for streams and not by time. Forty gateways could hold 80,000
  puts for one shard.
- A put wrote its bytes first and then queued for its commit. After 8 s the gateway gave up, and the
  client sent the bytes again. So the slower the catalog was, the more the storage nodes had to do.
  The gateway also tried a small chunk's write up to three times, however many were failing.
- The Rust client's retry budget only slowed each retry to about one a second, however many
  operations were waiting. The Go client had none.

## Where to refuse

| Option | Outcome |
|---|---|
| Refuse nothing, as [before](replaced/round-robin-tenants.md) | Waits grow until they meet a timeout. |
| CoDel, as in routers: drop the waiter at the head once waits have been long for an interval | Not built. The head of a commit queue is a put whose bytes are durable, so this throws away the most work. |
| Serve the newest first while the queue stays long | Not built. It starves the oldest until they time out, and no call of a burst may fail. |
| **Ask the queue for its age before starting, and never refuse afterwards** | Built. A refusal costs a decoded request and one lock. |

The age is that of the tenant's own oldest waiter. A fair queue serves a modest tenant promptly
however long another's backlog is, so that tenant is never refused. CoDel watches the least wait
over an interval to tell a *standing* queue, which does not drain, from a passing one. In a queue
that is served in order, the age of the head says the same with no state. The price is that the
signal comes late: at twice the capacity, waits reach twice the limit before they fall.

A small write is refused only if it could not make enough copies without a node whose queue is
standing, and a small read only if every node with a copy has such a queue. So one stuck disk
refuses nothing. Bulk transfers are not refused for storage's sake, because credit already holds
them back and their queues stand whenever the disks are fully used.

## A commit that is retried

The gateway now stays with a commit for as long as the shard's leader answers it, up to 32 s. If it
cannot reach the leader it still gives up after 8 s, since another gateway may do better. The client
then asks what became of the commit before it sends a block. So the bytes are written again only if
the commit did not happen *and* its gateway died or lost the shard for 8 s, and only once the shard
is back. Avoiding even that would need a signed description of the chunks that the client could take
to another gateway. We did not build it.

## One context

The tenant and the list of awaited nodes used to travel in task-locals, and a spawned task once lost
its tenant. A `RequestContext` now holds the tenant, priority and deadline, and the catalog and the
storage client give out handles that are bound to one. One `Priority` replaces a type in the client
of the storage nodes and another in the storage node, and all four sizes that meant "small" come
from one constant. Two exceptions remain: a *manifest*, the chunk that lists a long object's other
chunks, is always small, and a body of undeclared size counts as small only if it arrives whole.

**Topic:** Sharing connections and memory. A burst of 12 s had stopped puts for 67 s.
