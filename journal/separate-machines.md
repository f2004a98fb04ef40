# The farm was tested on many small machines, and in parts on a few

We ran the first version's whole farm once, on many small machines, because that gave the fastest
network that we could get. Smaller runs kept either the number of gateways or the load on each.
Those runs showed that only a slow gateway or a slow catalog leader is felt by clients, and that
writes to popular names held the farm back.

**Status:** decided in the first version. What they found has been dealt with since: by
[leaving a slow gateway](peer-health.md), [a slow leader's hand-over](slow-leader.md), and
[rules that run in the shard](rules-in-the-shard.md).

## The machines

[Another entry](replaced/first-version-at-scale.md#on-separate-machines) has the figures. The plan was about
150 machines. We could have seven the first time, then sixteen, then 137 for a quarter of an hour,
and then nine.

## Which part of the farm to run

A smaller farm can keep each gateway's load or the number of gateways, but not both. So twelve
machines ran all 40 gateways with a fiftieth of the slow streams' bytes, and then four gateways with
all of theirs. Neither showed what the two do together.

For the whole farm we chose many small machines, since the machines were joined by tunnels, and a
tunnel has one thread. That raised the network's *ceiling*, or greatest throughput, which plain TCP
reaches with little CPU. But Keelhaul needs more CPU, so the share of the ceiling at which it
delivered all of the load fell from 87% on machines of 8 cores to 27% on those of 2 or 3. We gave
those machines back to fix [what they had found](replaced/etcd-queued-writes.md#a-busy-shard), and could not
get them again. So the fixes were checked on nine, with the farm's operations and few of its bytes.

The network's ceiling was measured with plain TCP in the farm's own pattern, and not link by link,
because the tunnels share the cores and so sending slows receiving. Our first probe gave 830 MB/s,
and the cluster then moved 1,320. It had used the system's BBR, and Keelhaul asks for CUBIC; with
that, and with fewer senders, it gave 1,232 to 1,372 MB/s.

## Which slow part costs

On three machines, one slow link had held small operations at seconds. With a machine for each node
we slowed seven parts in turn. Storage nodes and followers hardly showed: reads already go to a
second node, and writes need only a majority. A slow link at a gateway held small operations for
10 s, the catalog leader's slow disk for 7 s, and its slow link for 2.6 s.

We then tried [rules for leaving a slow gateway](replaced/leaving-a-slow-gateway.md), and
[a change for popular names](replaced/etcd-shared-log-entries.md).

## Repair could fail an upload

A gateway's request to complete a chunk is refused if repair is copying the same chunk to that node.
Trying three times, 50 ms apart, was not enough: with one disk throttled, 110 attempts failed, and
their clients sent them again. The writer now waits up to 5 s. The next such run had none, but no
test stages the race.

## Wrong guesses

- We took storage nodes to write 1.8 times their payload. That was the kernel counting a whole
  cached folio each time it is dirtied. Disks wrote about 1.1 times the payload, at a tenth of the
  farm's load.
- We expected a low `--scale` to mean little traffic. Slow downloads fill their read-ahead at once,
  whatever their pace, and in a short run that is most of the bytes.
- We expected a full etcd shard to lengthen the p99, through Go's garbage collector. With one shard
  it did not. With four it did, by 1.7 times, but so did the network's own round trip.
- We took a run of 15 s with 99% delivered to mean that puts kept up. Their p99 of 1.4 s, on a
  network of 6 ms, said that there was no room left.
- When puts collapsed for the second time, we took that for overload too, until we [counted the
  failures by name](replaced/etcd-queued-writes.md#a-name-that-stayed-stuck).

**Topic:** Testing and measuring. Only a slow gateway or a slow catalog leader was felt.
