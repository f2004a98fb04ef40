# A stream that waits for its client costs a gateway 4 KiB

A stream that waits for its client now takes under 4 KiB of a gateway's real memory, and its slot is
charged 4 KiB in place of 12. The memory that a request needs only while the catalog or the storage
nodes work for it is charged apart, for just that long. A request waits for that memory, and is
never refused it.

**Status:** decided in the second version, and still in force.
[Another entry](threads-for-a-full-gateway.md) is about running all the farm's streams on one
gateway.

## The problem

A stream is *parked* when it waits for its client: a download with no credit, or an upload between
blocks. A *slot* is the permission to open a stream, and is what the memory budget charges for one.
Nearly all of the farm's 307,200 streams are parked at any moment. At 12 KiB a slot, one gateway of
4 GiB admitted about 220,000 of them. Nobody had measured what a stream really took.

`testing/system/neighbours/parked.rs` now does. It parks 6,144 streams with a name of 58 bytes and a
little metadata, and reads the gateway's resident memory from `/proc`. A download has been sent
eight blocks. An upload has sent one, and so has an open chunk on three nodes.

| Stream | Real bytes before | Real bytes after | Bytes charged before | Bytes charged after |
|---|---|---|---|---|
| Download | 4,797 | 2,620 to 2,990 | 12,288 | 4,096 |
| Upload | 6,821 | 3,700 to 3,880 | 12,288 | 4,096 |

The figures from before include about 130 bytes of the connections' own memory. Those from after are
of a cluster that can erasure-code, which adds about 250 bytes to an upload.

## Where it went

We listed the types' sizes with `-Zprint-type-sizes`, and then counted the live allocations of each
size in a gateway that held 8,192 parked streams. These are an upload's, rounded up to the
allocator's size classes.

| Part of an upload | Bytes before | Bytes after | How |
|---|---|---|---|
| The task | 1,024 | 512 or less | The decoded request no longer lives across an await, and no async block passes its arguments on. |
| The operation's future | 1,792 | about 640 | An `async fn` keeps its arguments twice. So the request is boxed and dropped early, and `Call` is one pointer in place of six. |
| The writer of chunks | in that future | 320 | |
| The transport's entry | 800 | 354 | It was stored inline in a hash table that is half empty. It is now boxed. |
| Three sets of *appends*, or writes to storage nodes, in flight | 530 | 0 | An empty `FuturesUnordered` holds two allocations. It is now dropped between appends. |
| The catalog's attempt | 512 | 320 | A receipt is boxed, and the name is not kept twice. |
| The stream on the wire | 320 | 256 | A note is boxed. |

Queues that had grown while a stream was fast kept their room for as long as it was parked. They are
now freed.

## Working memory

The 12 KiB also covered, by luck, what a request holds while it is busy. A lookup's future is 2.4 KB
and a commit's is 4.4 KB, not counting their messages or the requests that sync chunks. With slots
of 4 KiB, a stalled catalog could have made real memory nearly twice the budget. We chose among
these by argument, and built only the last.

| Option | Verdict |
|---|---|
| Charge it like a long name, and answer `Busy` if that is refused | A gateway that is full of slow streams would refuse small operations, and could lose a long upload at its commit. |
| Wait for it in the same queue as for a stream's first page | A put waits for it while holding its last blocks, so pages and working memory could wait for each other. |
| A fixed pool of permits | Requests for one dead shard would fill it while the budget had room. |
| **A part of the budget that pages cannot reach** | Chosen. Its holders wait only for other nodes, so it always comes back. |

An upload keeps its writer moving while it waits for this memory, because its appends hold permits
that the holders need.

## Not built

A parked stream could have no task at all, and be only a record in its connection. That might halve
the figure, but every operation would have to be written as a state machine by hand. The farm's
streams are now charged 1.2 GiB on [one
gateway](runs/overload.md#the-whole-farm-on-one-gateway), so there was no need.

## Limits

- An upload has about 200 bytes to spare, so the test will fail when someone adds to its state. That
  is its purpose. It has done so once, at 4,164 bytes, after the writer had grown past 320 bytes and
  into the allocator's next size. Shrinking the writer and the transport's entry won back 128.
  [Later it grew again](bugs/parked-upload-test-fails-now-and-then.md), and the test now parks three times as many.
- The futures of an append in flight, and of the sync of a chunk that has been open for too long,
  are not charged. They are about 4 and 6 KB, and last for as long as storage takes to answer. No
  client can prolong that, but storage that stops altogether can, for 20 s.
- A connection is still charged 160 KiB, which is mostly for kernel buffers that an idle one does
  not use.

**Topic:** Sharing connections and memory. It was charged 12 KiB, and nobody had measured it.
