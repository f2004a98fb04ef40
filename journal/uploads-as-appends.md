# An upload reaches three disks as short requests that share its pages

A gateway passes an upload's blocks to three storage nodes in short requests, called *appends*,
which all share the pages of memory that the blocks arrived in. The client's credit is renewed when
those pages are free, so the gateway has no second buffer. Between appends, an upload holds nothing.

**Status:** decided in the first version, and still in force. Large uploads are now
[erasure-coded](erasure-coding.md) where the cluster allows it, and [a waiting stream costs
less](parked-streams.md) than in the figures here. Other entries cover [a late third
copy](late-third-copy.md), [reads from a second node](limiting-hedges.md), [the connections to a
node](two-links.md), and [a chain of nodes](fan-out-not-chain.md).

## The problem

A gateway has 7,680 streams, most of them slow, and about 136 KiB of memory for each. It cannot
collect a chunk before writing it, and it cannot give each stream its own stream on each of three
storage nodes: that is 23,040 stream slots that clients could hold for ever, taken three at a time,
which could deadlock as well as run out. The code is in `crates/chunks` and `crates/gateway`.

**About the figures.** They come from a 32-core machine that other work kept at a load average of 45
to 190, with six storage nodes on tmpfs and shortened workloads. Counts and memory are sound.
Latencies are only good for comparing runs that alternated. [The benchmarks](runs/first-version.md)
have better ones.

## What was built

- **An upload is a series of short appends.** Whatever has arrived, from 1 to 64 blocks, goes to
  each of the three nodes, or *replicas*, as one request, with up to four in flight. The three
  requests share the same pages. When the last socket has taken a page it is free, and that alone
  renews the client's credit: there is no acknowledgement logic and no second buffer. Between
  appends a stream holds nothing.
- **A small object is one append with its *seal*,** the request to sync the chunk and make it
  readable. Its pages are kept until enough nodes have synced, so any failure is mended by writing
  it to another group.
- **A download is a series of short reads,** each with credit for exactly its answer, sized by the
  least of the client's credit, the room in its socket and the stream's share of memory.
- **Neither has a task of its own.** The writer and the reader are polled by the stream's task.

With 7,200 streams waiting for their clients, the gateway's resident memory was 10.9 KiB a stream
above idle for downloads and 7.2 KiB for uploads, connections and the cache of free pages included,
and no page was held.

The price of freeing pages so early is that the gateway cannot send an open chunk again. If two of
its replicas fail, the attempt fails, and the client goes on from its last checkpoint. Keeping the
bytes would cost up to 32 MiB a stream.

## Smaller choices

- **Chunks are sealed by age, not by idleness.** An idle timer would be reset by every block of
  every slow stream. One timer, set when the chunk opens, also bounds what a slow upload must send
  again. Every sealed chunk gets a checkpoint, so there is one rule for full chunks, old ones, early
  ones and those that the client asked for.
- **A long list of chunks is itself stored in chunks.** An object's record lists at most 64 entries.
  A run of entries can be replaced by one *manifest*, a chunk that holds that run, and manifests can
  list other manifests. Making a manifest whenever one level reaches 64 would leave up to 63 entries
  of each level in the record. So whenever there are over 64 in all, we replace the longest run of
  equal depth. That keeps every list to 64, and 1 TiB is at most three manifests deep.
- **Every gateway asks the same replica first** for a given chunk, so popular data fills one page
  cache and not three.
- **A read that is tried on a second node asks for memory as a newcomer.** It must wait for pages
  while the stream's later reads hold theirs. So it asks the memory budget as a new holder with no
  pages, and such a holder is always served in the end.

## Not tried

Reading further ahead for slow downloads would save requests at the cost of memory. In profiles of
`farm-mix`, no function of ours had as much as 1% of the gateway's time. The kernel had 41%, and the
two largest entries were switching and waking threads, so [we looked there
first](gateway-threads.md).

**Topic:** Storing bytes. The gateway needs no second buffer, and a slow disk slows the sender.
