# A gateway has two connections to each storage node

Operations of up to 256 KiB go to a storage node on a connection of their own, or *link*, apart from
bulk. We built a single link too, but the measurement could not tell the two apart, so this rests on
argument.

**Status:** decided in the first version, and still in force. The small one is now [a line](calls-on-lines.md). The set-up is that of [the entry on
uploads](uploads-as-appends.md).

## Why

On a shared link, a small request can wait behind bulk for a stream slot, for the credit that new
streams start with, and in two socket buffers. [The transport's priority for new
streams](sending-order.md) does not help, because every write and read of bulk is a new stream too.

The single link is in `9716572`. We ran `farm-peak` four times with each, alternately:

| Design | Small get p99, ms |
|---|---|
| two links (**kept**) | 31, 90, 15, 132 |
| one link | 232, 5.9, 48, 101 |

That shows nothing: the machine's noise was far larger than any difference. Two links stay on the
argument alone, at the cost of a second connection's buffers for each node in use. It should be
measured again on a quiet machine, and on a link of limited speed, where the argument is strongest.

**Topic:** Storing bytes. Small requests should not queue behind bulk. The measurement was inconclusive.
