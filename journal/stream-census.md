# A gateway works out what its streams are waiting for only when it is asked

Streams do not report what they are waiting for. When an operator asks, the gateway takes a
*census*: it works the answer out from the credit, queues and calls that it keeps anyway.
`keelhaul top` asks each gateway itself, so it works while the keeper or the catalog is down.

**Status:** decided in the first version, and still in force.

## The problem

A few times a year, an operator wants to know what each of a gateway's 38,000 streams is waiting
for. If streams recorded that, every request would pay for it all year. So the work had to be done
when the operator asks.

Figures are from 32 cores that other builds kept at a load of 200 to 300. CPU times are from release
builds, and are rough.

## The options

We weighed three ways, and built only the last.

- **A state that each stream sets before it waits.** An upload waits in one `select!` for its
  client, its storage nodes, a checkpoint and a message from the client, all at once, so there is no
  single state to set. Every later change to those loops could also make it wrong.
- **Waking every task, and having each pending future say what it is.** That costs nothing between
  looks. But calls to storage nodes sit in `FuturesUnordered`, which polls only the children that
  were woken, so the futures that matter most would keep silent.
- **Reading the state that the connection runs on.** Credit, queued blocks, unread blocks and the
  end mark are all in the transport already, and they show whether a stream waits for its client,
  for its socket or for memory. Two things were missing: which storage nodes a request has calls
  open to, which a list in each request now holds, and when it last moved. A stream that waits for
  none of those is waiting for the catalog.

A request now pays a few small allocations and one more use of its connection's lock; a batch of
blocks pays a clock reading and two or three stores; a call to a storage node pays a few clock
readings and two uncontended locks.

| 38,100 stalled uploads on 300 connections | Three trials |
|---|---|
| gateway CPU for a scrape of `/metrics` | 22 to 30 ms |
| gateway CPU for one answer to `top` | 26 to 34 ms |
| `top --json` | 18 to 20 KB |

That is 0.2% of a core at a scrape every 15 s, but far too long for a thread that serves streams, so
both run on blocking threads. A connection's lock is held only while its own streams are copied out.

## Who collects the gateways' answers

A keeper could have collected them, and kept the history. But the keepers and the catalog are among
the things that one looks at `top` to find broken, so `top` asks each gateway itself. At first it
still waited for the keeper's report before it drew anything, and that report takes five seconds
when chunks are short of copies: `top` was slowest just when a disk was slow. Now the gateways are
drawn at once. The price is that `top` must reach every gateway.

## Wrong guesses

Two of these passed the test with planted faults, and were found by looking at the page under the
demo workload (both are in `d5399ac`).

- **"The slow disk is the one that streams wait for."** With 1.5 s added to one disk's syncs, the
  page showed no stream waiting for it, and a put p99 of 23 ms: two copies are enough, and the third
  is left to finish or to repair. A slow disk has to be found by its latency. A late *seal*, the
  request that syncs a chunk, that runs on in the background must also be struck off its request's
  list, or a slow commit would be blamed on the disk.
- **"Time every write to a node."** Writes of blocks do not wait for the disk, and slow uploads make
  many for each seal. A disk with 700 ms added to its syncs averaged 79 to 204 ms, and the finding
  came and went. Timing only seals gave 836 ms to 1.1 s.
- **"A transfer of up to 256 KiB is a small operation."** The put p99 read 8.2 s on a healthy
  cluster, since the farm also sends small objects slowly. The alert on it would never have stopped.
  A put is now timed from its last bytes, and a get until its first; the same workload reads 32 to
  64 ms. This hides a put's wait for credit, which shows as waiters for memory.
- **"Stalled clients are the ones that hold the memory."** Sixty-four stalled streams held under
  1 MiB, all of it the credit that their connections keep for new streams, since idle credit is
  taken back. A list sorted by memory would never show them, so each list is filled by several
  criteria.

## Alerts

`promtool test rules` checks rules against series that the author makes up, with the same idea of
the metrics' names as the rules have. So the test runs a real Prometheus against the cluster
instead, with the rules' minutes cut to seconds. Reviewing the names turned up a label `job` on the
keeper's metrics, which Prometheus renames to `exported_job` without a word. It is now `task`.

Two things are left without the label that one would want, because 40 gateways times 1,000 nodes or
200 shards, times a histogram's buckets, is too many series: a gateway's latency to each storage
node (it is in `top`), and its latency to each shard.

**Topic:** Running a cluster. Otherwise every request would pay for it.
