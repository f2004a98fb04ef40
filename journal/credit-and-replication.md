# Credit and replication: how a client's window reaches three disks

A gateway passes an upload's blocks to three storage nodes in short requests, called *appends*, which all share the pages that the
blocks arrived in. The client's credit is renewed when those pages are free, so the gateway has no second buffer. A write succeeds
with two synced copies if the third has not come in about as long again as those two took.

Later changes: large uploads are now [erasure-coded](erasure-coding.md) where the cluster allows it, slow nodes are judged by
[one measure of health](peer-health.md), and [a waiting stream costs less](parked-streams.md) than the figures here.

## The problem

A gateway has 7,680 streams, most of them slow, and about 136 KiB of memory for each. It cannot collect a chunk before writing it,
and it cannot give each stream its own stream on each of three storage nodes: that is 23,040 stream slots that clients could hold
for ever, taken three at a time, which is a deadlock as well as a leak. The code is in `crates/chunks` and `crates/gateway`.

**About the figures.** They come from a 32-core machine that other work kept at a load average of 45 to 190, with six storage nodes
on tmpfs and shortened workloads. Counts and memory are sound. Latencies are only good for comparing runs that alternated, and one
comparison below drowned in the noise. `docs/benchmarks.md` is the place for real ones.

## What was built

- **An upload is a series of short appends.** Whatever has arrived, from 1 to 64 blocks, goes to each replica as one request, with
  up to four in flight. The three requests share the same pages. When the last socket has taken a page it is free, and that alone
  renews the client's credit: there is no acknowledgement logic and no second buffer. Between appends a stream holds nothing.
- **A small object is one append with its *seal*,** the request to sync the chunk and make it readable. Its pages are kept until a
  quorum has synced, so any failure is mended by writing it to another group.
- **A download is a series of short reads,** each with credit for exactly its answer, sized by the least of the client's credit, the
  room in its socket and the stream's share of memory.
- **Neither has a task of its own.** The writer and the reader are polled by the stream's task.

With 7,200 streams waiting for their clients, the gateway's resident memory was 10.9 KiB a stream above idle for downloads and 7.2
KiB for uploads, connections and the cache of free pages included, and no page was held.

The price of freeing pages so early is that the gateway cannot send an open chunk again. If two of its replicas fail, the attempt
fails, and the client goes on from its last checkpoint. Keeping the bytes would cost up to 32 MiB a stream.

## When is the third copy late?

Success needs three synced copies, or two if the third is down or late. We tried two meanings of "late", with one of six storage
nodes stopped for 45 ms in every 50, under `farm-peak`'s small operations. Three alternating runs each:

| The third copy gets | Small put p50, ms | Small put p99, ms |
|---|---|---|
| 500 ms, like a lagging append (`ce605e2`) | 5.5, 6.8, 6.6 | 55, 56, 55 |
| as long again as the quorum took, from 2 to 100 ms (**kept**) | 2.6, 3.1, 4.5 | 10, 13, 20 |
| the same, with no slow node (one run) | 4.5 | 16 |

The long wait hides the slow node twice over: it is never late, so it is never avoided. With the short margin, lateness is the
signal that moves new chunks elsewhere. A late seal is not cancelled; it goes on in the background, so it costs a moment of risk and
not a repair. Between 2% and 11% of seals were late in these runs, with or without the slow node, so cancelling them would have
kept the keeper busy. For the same reason one late answer means nothing: a node is avoided only if it is late over one time in five.

## A wrong turn: dropping a laggard on the spot

At first each append was a little quorum of its own: when two replicas had answered and the third had not within the lag, it was
dropped from the chunk, and its node was skipped for two seconds. The test that kills one node in mid-upload then failed in 4 runs of
16, on the loaded machine. Traces showed two ways:

1. A healthy node had a hiccup and was dropped. Then the real fault came before the seal, and one copy was left.
2. The next chunk was opened without the node that had hiccuped, and the real fault came during that one.

Either way, a false alarm had used up the only spare. The cure was also simpler than what it replaced. Each replica now has its own
sequence of appends, followed by its own seal. A replica that lags only causes the chunk to be sealed early. It is not dropped until
two have sealed, and counts if it is one of them. A node is skipped only if it lags again in a chunk that was opened when it was
already known to be slow. The only quorum is now the seal's, and a small object no longer waits for the whole allowed lag when a
node is paused. That test then passed 14 runs of 14.

With 2,160 slow uploads and 3,840 slow downloads running, stopping a storage node for 5 s, or killing it, gave no error. About 1,000
chunks were sealed early each time, and the worst second's small p99 was 36 ms and 80 ms.

## A wrong guess: an adaptive delay would keep hedging safe

A read is *hedged*, which is to say sent to a second replica too, after twice the mean latency plus six deviations, but at most 500
ms. We thought that this would rise with the load. On a gateway starved of processor time it hedged 13,039 times in one run of
`farm-mix`, so we rationed hedges to one for every twenty reads, still with the 500 ms limit as a backstop. Then in `storm`, starved
again, *every* read passed 500 ms, and the backstop fired 111,141 times: the cure for slowness was multiplying it. Early seals did
the same, 6,446 times. Now the backstop and the lag both stretch with what the quorum itself takes. A similar run then had 4,927
hedges and 1,680 early seals. It was still overloaded; this only stops us making it worse.

## One link to each storage node, or two?

A *link* is a gateway's connection to a storage node. On a shared link, a small request can wait behind bulk for a slot, for the
credit that new streams start with, and in two socket buffers. The transport's priority for new streams does not help, because every
append and read is a new stream. So operations of up to 256 KiB have a link of their own. We built the single link too (`9716572`),
and ran `farm-peak` four times each, alternately:

| | Small get p99, ms |
|---|---|
| two links (**kept**) | 31, 90, 15, 132 |
| one link | 232, 5.9, 48, 101 |

That shows nothing: the machine's noise was far larger than any difference. Two links stay on the argument alone, at the cost of a
second connection's buffers for each node in use. It should be measured again on a quiet machine, and on a link of limited speed,
where the argument is strongest.

## Smaller choices

- **Chunks are sealed by age, not by idleness.** An idle timer would be reset by every block of every slow stream. One timer, set
  when the chunk opens, also bounds what a slow upload must send again. Every sealed chunk gets a checkpoint, so there is one rule
  for full chunks, old ones, early ones and those that the client asked for.
- **Layouts fold their longest run.** A layout is an object's list of chunks, or *extents*. To *fold* a run of them is to replace it
  with a *manifest*, a chunk that holds that run. Folding each level when it reaches 64 leaves up to 63 extents a level in the
  record. Folding the longest run of equal depth whenever there are over 64 in all keeps every list to 64, and 1 TiB is at most
  three manifests deep.
- **Every gateway asks the same replica first** for a given chunk, so hot data fills one page cache and not three.
- **A second try needs a second account.** A read that fails over must wait for pages while the stream's later reads hold theirs. It
  asks the memory budget as a new holder with no pages, and such a holder is always served in the end.

## Not tried

Replication along a chain has since been measured, in [storage-speed.md](storage-speed.md).
Reading further ahead for slow downloads would save requests at the cost of
memory. In profiles of `farm-mix`, no function of the gateway or the replicas had as much as 1% of the gateway's time; the kernel had
41%, and the two largest entries were switching and waking threads. That is where to look first.
