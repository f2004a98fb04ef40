# Runs on separate machines

We ran the first version on separate machines, and slowed each kind of node in turn. Only a slow gateway or a slow catalog leader was felt, so clients now leave the
first, and [the second hands over](slow-leader.md). The whole farm ran once, and was held back by writes to popular names.

**Partly replaced:** the rule for a slow gateway by [one measure of a peer's health](peer-health.md), and all that concerns popular names by
[rules that run in the shard](rules-in-the-shard.md).

## The machines

[docs/scale.md](../docs/scale.md#on-separate-machines) has the figures. The plan was about 150 machines. We could have seven the first time, then sixteen, then 137 for a quarter of an hour, and then nine.

## Which slice to run

A smaller farm can keep each gateway's load or the number of gateways, but not both. So twelve machines ran all 40 gateways with a fiftieth of the paced bytes, and then four
gateways with all of theirs. Neither showed what the two do together.

For the whole farm we chose many small machines, since the machines were joined by tunnels, and a tunnel has one thread. That raised the network's ceiling, which
plain TCP reaches with little CPU. But Keelhaul needs more CPU, so the share of the ceiling that it delivered fell from 87% on 8 cores to 27% in full on 2 or 3. We
gave those machines back to fix [what they had found](hot-names.md#a-busy-shard), and could not get them again. So the fixes were checked on nine, with the farm's
operations and few of its bytes.

The network's ceiling was measured with plain TCP in the farm's own pattern, and not link by link, because the tunnels share the cores and so
sending slows receiving. Our first probe gave 830 MB/s, and the cluster then moved 1,320. It had used the system's BBR, and Keelhaul asks for CUBIC; with that, and with fewer senders, it gave 1,232 to 1,372.

## Which slow part costs

On three machines, one slow link had held small operations at seconds. With a machine for each node we slowed seven parts in turn. Storage nodes and followers hardly showed: hedged
reads and quorums already pass over them. A gateway's link cost 10 s, the leader's disk 7 s, and its link 2.6 s.

### A gateway

[One measure of a peer's health](peer-health.md) has replaced this rule.

| Rule | Connections that had left after 3 s; never | Why not, or why |
|---|---|---|
| Four late *answers* in a row, five times later than other gateways'. Streams stay. (41bc1fc) | 7 of 39; 8 | A slow gateway gives few answers to judge by, and requests that stayed on it took up to 9 s. |
| Count requests that are *still* unanswered | not built | An election stalls requests on every connection, and the whole farm would move. |
| Three late *pings*, of 80 ms. What can be repeated moves too. (d67b9b4) | 33 of 42; 1 | On a lossy link, one ping in three is often on time. |
| Two pings of three, of 50 ms, while most other gateways' are under 20 | about four in five; 2, on busier machines | Kept. |

Pings say nothing of the catalog, so they cannot mistake a slow shard for a slow gateway. They also miss a gateway that is slow only towards storage. Downloads and
small requests move, since they cost little to repeat. Uploads stay, so a false alarm loses no work. The client then stays away from that gateway for 10 s, doubling,
and afterwards takes up its old connection again.

We suspected this rule when an overloaded run had 105 connections a gateway. With it switched off there were 90, and the same collapse. Still, it now asks that the
others be prompt, and not merely five times as quick. Only the Rust client, and so the Python one, has it.

## Hot names, again

[*Offers*](hot-names.md), by which one gateway commits the writes of all that race for a name, had been tried with forty gateways in one process. With forty real
ones, puts collapsed, and with uniform names they did not.

A member joins gateways' batches into one entry of the log, but began a new entry whenever a batch used a key that the open one wrote. With Zipf names most
batches may hold such a key, so every commit queued behind the racers. Letting rivals share an entry took 2,400 puts a second, on two overloaded machines, from 80% delivered and a p50 of 717 ms
to 97% and 223 ms. That version nested each rival in the failure branch of the one before. Members now judge an entry's commits in order, which is simpler.

As first written (`0f1c900`) that could lose a row. One entry might now remove a key and put it back, which etcd's own transactions forbid. A compaction at
just that revision then kept the removal and dropped the row, on every member. [The audit](../docs/testing/audit.md) found it by reading, and an entry now writes each key once.

The time that each offer's maker got to commit, its *turn*, was also a fixed 40 ms, which is less than a round takes on a slow network. It is now six of the maker's
own commits. At the farm's 7,200 puts a second:

| Single runs | Puts delivered |
|---|---|
| Nested rivals, and turns that follow the shard | 48% |
| Judged in order, with the cheaper member of [catalog-speed.md](catalog-speed.md), and fixed turns | 76% |
| The same, and turns that follow the shard | 84% |
| The same, on uniform names | 100% |

The gain from the turns is within what runs differ by, and on the two machines they gained nothing. [More came later](hot-names.md#a-busy-shard). A hot put still takes a commit, a wait, a scan, reads and a second commit. Sending it to one
gateway for each name, which we rejected before, looks better now.

## Repair could fail an upload

A writer's seal is refused if repair is copying the same chunk to that node. Trying three times, 50 ms apart, was not enough: with one disk throttled, 110 attempts failed, and their clients
sent them again. The writer now waits up to 5 s. The next such run had none, but no test stages the race.

## Wrong guesses

- We took storage nodes to write 1.8 times their payload. That was the kernel counting a whole cached folio each time it is dirtied. Disks wrote about 1.1 times at the tenth's speed.
- We expected a low `--scale` to mean little traffic. Paced downloads fill their read-ahead at once, whatever their pace, and in a short run that is most of the bytes.
- We expected a full shard to show in the p99, through Go's collector. With one shard it did not. With four it did, by 1.7 times, but so did the network's own round trip.
- We took a run of 15 s with 99% delivered to mean that puts kept up. Their p99 of 1.4 s, on a network of 6 ms, said that there was no room left.
- We read the second collapse as overload too, until we counted the failures by name.
