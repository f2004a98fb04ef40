# The wait before a read goes to a second node grows with the load

A read that is late is *hedged*: it is sent to a second storage node too. Hedges are rationed, and
the longest wait before one stretches when all nodes are slow. Otherwise an overloaded gateway
multiplies its own work.

**Status:** decided in the first version, and still in force. The delay now comes from [one measure
of a peer's health](peer-health.md). The set-up is that of [the entry on
uploads](uploads-as-appends.md).

## A wrong guess: that an adaptive delay would be enough

A read was hedged after twice the mean latency plus six deviations, but at most after 500 ms. We
thought that this delay would rise with the load. But a gateway that was short of CPU hedged 13,039
times in one run of `farm-mix`. So we rationed hedges to one for every twenty reads, and still
always hedged at 500 ms.

Then in `storm`, short of CPU again, *every* read passed 500 ms, and that limit caused 111,141
hedges. Writes did likewise: 6,446 chunks were ended early because [a copy
lagged](late-third-copy.md).

Now both limits stretch with the time that the other nodes take. A similar run then had 4,927
hedges, and 1,680 chunks that ended early. The gateway was still overloaded; this only stops it from
making that worse.

**Topic:** Storing bytes. A fixed limit multiplied an overload.
