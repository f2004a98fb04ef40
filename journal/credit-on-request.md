# A stream has no credit until it asks

No stream is guaranteed any [credit](credit.md), which is permission to send a block. A stream asks
when it has something to send. So that none can starve, a part of the memory budget is a *reserve*,
which gives one page to a stream that holds none.

**Status:** decided in the first version, and still in force.

## The option that lost

Our first sketch reserved two blocks for every admitted stream. That is 1.2 GiB for 38,000 streams,
so it was never built.

## Why stalled streams cannot use the reserve up

Streams that each took their page and then stopped would empty the reserve. To prevent that, a page
comes from the reserve only when *both* ends are waiting: the sender has asked for credit, and the
application at the receiver is blocked in a read. A reader that has stalled can therefore hold only
[spare memory](sharing-spare-memory.md).

One case is not covered: a reader that takes a block from the reserve and then keeps it. The gateway
always passes its blocks on.

## Slow streams

A stream that sends a block now and then keeps one credit while memory is plentiful, so it does not
wait a round trip for each block. Unspent credit counts against the budget, but takes no real
memory.

**Topic:** Sharing connections and memory. Two blocks for every stream would have taken 1.2 GiB.
