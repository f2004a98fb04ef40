# Spare memory is shared in proportion to what is still free

The *surplus* is the part of a process's memory budget that only makes streams faster. A tenant, a
connection and a stream may each hold no more of it than a fixed multiple of what is still free.
Shares therefore shrink as memory fills, and a new stream always finds something left.

**Status:** decided in the first version, and still in force. [Credit and
memory](../docs/design/credit.md#sharing-the-surplus) has the present shares.

## Why not equal shares

An equal share requires knowing how many streams will want one. It also cannot be taken back from a
stream that has stalled with all its pages full. So we use the rule that network switches use for
their shared buffers, at each of three levels: tenant, connection and stream.

## Its limit

What is left may be little. Bytes that have been received cannot be taken back, so 127 readers that
stop with 2 MiB each hold 254 MiB. With a budget of 1 GiB, the last stream of that connection still
gets its full window. By calculation, with 256 MiB it would get only a fraction. That is why the
client library [drops a stalled download's unread blocks](stalled-downloads.md), and why windows
were limited to 2 MiB unless the round trip is long.

**Topic:** Sharing connections and memory. Equal shares cannot be taken back from a stream that has stalled.
