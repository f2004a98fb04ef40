# What a parked stream costs

A stream that waits for its client now takes under 4 KiB of a gateway's real memory, and its slot is charged 4 KiB in place of 12. The memory that a request needs only
while the catalog or the storage nodes work for it is charged apart, for just that long. A request waits for that memory, and is never refused it.

## The problem

A stream is *parked* when it waits for its client: a download with no credit, or an upload between blocks. Nearly all of the farm's 307,200 streams are parked at any
moment. At 12 KiB a slot, one gateway of 4 GiB admitted about 220,000 of them. Nobody had measured what a stream really took.

`testing/system/neighbours/parked.rs` now does. It parks 6,144 streams with a name of 58 bytes and a little metadata, and reads the gateway's resident memory from `/proc`.
A download has been sent eight blocks. An upload has sent one, and so has an open chunk on three nodes.

| Bytes for each stream | Before | After | Charged before | Charged after |
|---|---|---|---|---|
| Download | 4,797 | 2,620 to 2,990 | 12,288 | 4,096 |
| Upload | 6,821 | 3,700 to 3,880 | 12,288 | 4,096 |

The figures from before include about 130 bytes of the connections' own memory. Those from after are of a cluster that can erasure-code, which adds about 250 bytes to an upload.

## Where it went

We listed the types' sizes with `-Zprint-type-sizes`, and then counted the live allocations of each size in a gateway that held 8,192 parked streams. These are an upload's, rounded up
to the allocator's size classes.

| | Before | After | How |
|---|---|---|---|
| The task | 1,024 | 512 or less | The decoded request no longer lives across an await, and no async block passes its arguments on. |
| The operation's future | 1,792 | about 640 | An `async fn` keeps its arguments twice. So the request is boxed and dropped early, and `Call` is one pointer in place of six. |
| The writer | in that future | 320 | |
| The transport's entry | 800 | 354 | It was stored inline in a hash table that is half empty. It is now boxed. |
| Three sets of appends in flight | 530 | 0 | An empty `FuturesUnordered` holds two allocations. It is now dropped between appends. |
| The catalog's attempt | 512 | 320 | A receipt is boxed, and the name is not kept twice. |
| The stream on the wire | 320 | 256 | A note is boxed. |

Queues that had grown while a stream was fast kept their room for as long as it was parked. They are now freed.

## Working memory

The 12 KiB also covered, by luck, what a request holds while it is busy. A lookup's future is 2.4 KB and a commit's is 4.4 KB, before the messages and the seals. With slots of 4 KiB, a stalled
catalog could have made real memory nearly twice the budget. We chose among these by argument, and built only the last.

| | |
|---|---|
| Charge it like a long name, and answer `Busy` if that is refused | A gateway that is full of slow streams would refuse small operations, and could lose a long upload at its commit. |
| Wait for it with the streams' first pages | A put waits for it while holding its last blocks, so pages and working memory could wait for each other. |
| A fixed pool of permits | Requests for one dead shard would fill it while the budget had room. |
| A ceiling of its own, above all that pages can reach | Chosen. Its holders wait only for other nodes, so it always comes back. |

An upload keeps its writer moving while it waits for this memory, because its appends hold permits that the holders need.

## The whole farm on one gateway

With a slot for every stream, one gateway still delivered only half of the farm's downloads on a busy machine. We had two suspects. `generate` gave a gateway at most 8 threads. And a client takes back credit
that has lain unused for half a second, and is then asked for it again, which gives an overloaded gateway more to do. So we built a back-off, in which each take-back that no block followed doubled the client's wait, up to 4 s.

Each cell is the small get p99 in ms of one run of `farm-full`, on idle 32-core VMs of which the servers had 20. Some runs also woke a second thread before bulk work, which [changed nothing](short-path.md#one-task-begins-a-slice).

| The gateway's threads | Without the back-off | With it | Delivered |
|---|---|---|---|
| 5 | 15,729, 2,621 | 4,915, 10,355 | 54 to 69% of the slow streams, and no ranges, either way |
| 8 | 27 | 22 | All, with 7.4 to 7.5 cores busy |
| 12 | 11 | 17, 12 | All |
| 16 | 15, 11, 11 | 37, 21, 11 | All, but only 2% of the ranges in the run that took 37 |
| 20 | 11 | | All |

**The back-off was dropped.** One run on a busy machine had shown 108 ms with it against 2,998 without, but here it neither prevents a collapse nor helps when there is none. It was a dozen lines, and was not committed.

**The cap now follows the memory that the operator chose:** one thread for each 256 MiB, and no fewer than 8. Sixteen for every gateway would be simpler, but `small-get` flat out then fell from 60,500 and 61,900 a second to 52,300 and 54,400.

That is not the whole cure. In [the three runs of the final commit](../docs/scale.md#on-one-gateway), on a busier host, one class starved twice. Where we looked at each class, it was the ranges. They probably wait in the gateway's queue for the CPU
behind the first reads of 170,000 downloads, since one tenant's bulk is served in order of arrival: several good runs delivered 160% of them, which is a backlog being worked off. We have not confirmed that.

## Not built

A parked stream could have no task at all, and be only a record in its connection. That might halve the figure, but every operation would have to be written as a state machine by hand.
The farm's streams are now charged 1.2 GiB on [one gateway](../docs/scale.md#on-one-gateway), so there was no need.

## Limits

- An upload has about 250 bytes to spare, so the test will fail when someone adds to its state. That is its purpose. It has done so once, at 4,164 bytes, after the writer had grown past 320 bytes
  and into the allocator's next size. Shrinking the writer and the transport's entry won back 128.
- The futures of an append in flight, and of a seal that an old chunk starts by itself, are not charged. They are about 4 and 6 KB, and last for as long as storage takes to answer.
  No client can prolong that, but storage that stops altogether can, for 20 s.
- A connection is still charged 160 KiB, which is mostly for kernel buffers that an idle one does not use.
