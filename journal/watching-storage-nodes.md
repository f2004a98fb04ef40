# The keeper asks every storage node itself

Once a second, the leading keeper asks each storage node for its status. That costs it about 0.08 ms
for each node, or 8% of a core at 1,000 nodes. A cheaper scheme, in which nodes asked each other,
was built and removed, because it could call a node up that the keeper could not reach.

**Status:** decided in the second version. The first version had the cheaper scheme.

## The problem

A dead or paused node must be noticed within 5 s, and repair needs each node's *digests*, the hashes
of what it holds. A request that wakes a cold process costs 70 to 140 us however little it says. In
a profile, 41% was the kernel, and no function of ours had over 3%. We first aimed at 1% of a core
for any idle node, which buys about a hundred requests a second.

## The options

| Option | Idle keeper, % of a core | Verdict |
|---|---|---|
| **Ask every node** | 3.5 to 7.0 at 500 nodes; 7.3 and 8.1 at 1,000 | What the keeper cannot reach is down. |
| Ask every 2.5 s | not built | A paused node would take nearly all of the 5 s to notice. |
| Nodes push heartbeats | not built | Halves the messages, needs a second mechanism for digests, and shows only that a node can reach the keeper. |
| Ask 16 nodes, and each asks up to 31 others | 0.62 to 0.85 at 500 nodes | Removed in `11c75d1`. |

The last had a flaw. A node that its neighbour could reach, and the keeper could not, counted as up,
although no repair, move or deletion could be sent to it. It also needed a second kind of link
between storage nodes, and let them ask each other for what only a keeper may know.

Our wrong guess was the aim itself: a cluster has one leading keeper, so a tenth of a core is not
worth a mechanism.

## At 1,000 nodes

On one machine, with a release build, a killed node was down in the map after 2.7 and 2.8 s, and a
paused one after 4.0 s, twice. Storage nodes idled at 0.16% of a core. The machine's load average
was about 40 on 32 cores, so these figures are rough.

The first attempt never started. Every node keeps a link to the root shard, and `generate` had given
its members no more memory than a storage node, so they refused most nodes as busy. Their memory now
grows with the number of nodes. Answering those nodes' polls of the map takes each member 10 to 12%
of a core.

**Topic:** Failure, repair and collection. Letting nodes ask each other was cheaper, and hid those that the keeper could not reach.
