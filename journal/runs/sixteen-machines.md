# The pacer and the hedges on sixteen machines

## The question

Does the pacer see a real network's queue, and do hedges and hand-overs work where each node has its own cores and disk?

One machine cannot say. Its narrow links are `tc` queues, all its nodes share one clock and one disk, and busy cores delay all of them
together. Sixteen machines of four cores are the fewest that give each role its own: three members of one shard, three gateways, six storage
nodes and four clients. `bench/machines` has the schedule. It runs `5bd4df9f` and the new build in turn, with no bulk, at 70% and 95% of what
plain TCP carries, and flat out. A second run slows each member's disk in turn, and then a gateway's link.

**Topic:** Testing and measuring.
