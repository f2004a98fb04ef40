# A slow upload's seals linger on the storage nodes

A slow upload's last stripe travels with its seals, and each node may wait 100 ms for a sync of its heap that it would make anyway. That takes about a quarter of slow uploads'
requests to storage away, with a sixth of their packets.

**Status:** in force. It replaces [rounds by the gateways' clocks](seals-in-rounds.md).

## The problem

A gateway sent a slow upload's last stripe at once, waited for the next tenth of a second, and then sent the seals. So every piece took two requests, and on the
farm [each packet is dear](packets-of-slow-streams.md). The seals of a round also reached a node apart, by as much as the network's delays differed.

A body of unknown length had a second cause. Its short last stripe is coded at once, and the end mark comes just after that, so half of such stripes were not known to be last.

## The design

[An earlier entry](lingering-commits.md) gave two reasons against waiting in the nodes.

- **The nodes' rounds would not agree, so the last would look late.** The seal says how long it may linger, and the last piece's margin is longer by as much. The answer says how long
  it did linger, and the gateway takes that off the node's latency. A seal that lingers does not count as load.
- **The stripe would keep its memory.** It does, for 100 ms at most. So the stripe goes ahead of the seals, as before, if half of the pool is taken, if a node's seals take 150 ms, or
  if the pacer holds a link. That limit was 20 ms, which is less than the farm's round trip, and [it had to go back to that](bugs/piece-that-comes-with-its-seal-is-repaired.md).

No clock is shared. A node syncs its heap after each 4 MiB, which on the farm is every 65 ms, and the seals that linger go with that. Otherwise the first whose time runs out syncs for them all.
A node of the last release ignores the field, and seals at once.

## The figures

Slow and small puts alone, through one gateway to 48 storage nodes, for each MB uploaded. These are single runs, and the counts vary by about 4%.

| | Packets | Requests that write | Syncs: heap; large records |
|---|---|---|---|
| Rounds in the gateway | 190 | 30.7 | 7.1; 10.5 |
| Lingering, with the stripe ahead of its seal | 191 | 31.8 | 5.9; 9.9 |
| Lingering, with the stripe, if its end mark has come | 159 to 166 | 22 to 26 | 5.9; 9.2 to 9.9 |

A node there has a tenth of the farm's load, so it finds little to share. The syncs that this saves on the farm were reckoned, and not counted.

**On the whole farm** the first build made 119,000 requests that write in a second, and 75,000 with storage links unpaced. It never sent a stripe with its seals on a link that was held at all,
so it had the most packets just when those were dearest. Nor did it at a checkpoint, of which there were 2,300 a second. [A patch](patches/fewer-requests-for-cells.patch) mends both. It is not applied, since the simulator had not finished with it.

`farm-mix`, on seven nodes and loopback, costs as much CPU as before. In two runs of both programs at once, the gateway had 1.5% less, storage 1 to 3% more, and the catalog 1 to 3% more.

**What it costs.** A slow upload ends up to 100 ms later, as before. Its commit no longer falls in a round with others.

**Topic:** Speed. Each piece had taken two requests.
