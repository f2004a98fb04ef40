# A storage node writes large chunks with direct I/O, from one shared buffer

The blocks of all large uploads are copied into one aligned buffer, which a single thread writes to
the disk without the kernel's page cache. That more than halved the CPU of an upload, and doubled
its speed, on a test machine with one disk. It reversed our first choice, which was buffered writes.

**Status:** decided in the first version, and still in force. The buffer was later [put in huge
pages](huge-pages-for-writes.md).

## The problem

Storage nodes took nearly half of all server CPU, and small operations slowed down beside bulk.

**About the figures.** One 8-core VM ran the whole cluster and its clients, on one ext4 disk. Its
host was shared: the same run's p99 varied threefold from minute to minute, and the CPU for each
byte by a third. So only runs that alternated are compared, and each is listed. `farm-peak` ran at
`--scale 0.3` and `farm-mix` at 0.5, for 5 to 8 s. "One node" means
`cargo bench -p keelhaul-storage`.

## A first look, which chose wrongly

While we built [the layout of the disk](storage-layout.md), we compared the two on one node, on a
busy 32-core VM. There were three runs of each.

| Figure | Buffered | Direct |
|---|---|---|
| 4 MB chunks at full speed, MB/s | 882, 852, 706 | 661, 759, 1,083 |
| CPU to write them, s/GB | 1.79, 1.28, 1.38 | 1.19, 1.05, 1.22 |
| CPU to read them straight back, s/GB | 1.15, 0.99, 1.10 | 2.02, 1.79, 1.85 |
| 4,000 slow uploads at 325 MB/s, CPU s/GB | 2.7, 2.3, 3.7 | 2.3, 4.1, 3.0 |
| 12 KiB put beside 300 MB/s, p50 ms | 1.3, 3.5, 0.9 | 2.5, 1.4, 1.1 |
| The same, p99 ms | 33, 36, 60 | 12, 28, 11 |
| The same with no bulk, p99 ms | 8, 12, 11 | 58, 25, 4 |

Direct writes saved about a fifth of the CPU, and cost more than that if the bytes were read soon
after. We made buffered writes the default for that reason alone. That forgot that three copies are
written and only one is read.

Direct writes had the better p99 beside bulk in each of these pairs, but the last row shows how
little that proves. In one profile of buffered slow uploads, 29% of all samples were the kernel
clearing fresh pages for the cache.

## On a whole cluster

In a profile of `bulk-put`, 62% of a node's time went on the kernel handing out and clearing fresh
pages for the cache. Decryption was 2%. (A VM makes this worse, since the host may have to find each
page too.) Buffered and direct writes are both in `6b8662e`; `c85c79a` removed the loser.

| Figure | Buffered | Direct (**kept**) |
|---|---|---|
| `bulk-put`, MB/s | 262, 301 | 566, 552 |
| the same, all servers' CPU, s/GB | 19.5, 18.5 | 8.3, 8.4 |
| `bulk-get` just after the prefill, s/GB | 2.11, 2.18 | 2.18, 2.58 |
| 2.9 GB read at random in 1.2 GB of memory, MB/s | 861 | 908 |
| `farm-peak`, storage nodes' cores | 1.67, 1.60 | 1.18, 1.21 |
| the same, small put p99, ms | 78, 45 | 32, 105 |
| `farm-mix`, small get p99, ms | 20, 15 | 44, 26 |
| the same, once bulk had its own threads | 6.0, 13.1, 6.6 | 5.1, 8.6, 6.4 |
| with those threads, small put p99, ms | 12.8, 22.4, 13.2 | 10.0, 18.6, 11.1 |
| with those threads, storage nodes' cores | 1.76, 1.75, 1.67 | 1.28, 1.28, 1.30 |

Direct writes at first *lost* on the figure that matters most, the p99 of small gets in `farm-mix`.
The likely reason is that the first read of a chunk now had to go to the disk, on the threads that
also served small requests. They won in a later build, which had [separate threads for
bulk](bulk-threads.md), and changes elsewhere too.

## The shared buffer

An *append* is a request that adds blocks to an unfinished chunk, and a *seal* is the one that makes
the chunk durable. Each append used to go to a writing thread and back, and a second thread synced.
Now it copies its blocks into the shared buffer, which a direct write needs anyway, and is answered
with no other thread woken. One thread writes when 512 KiB have gathered or a seal asks. In
`farm-mix`, the writing and syncing threads went from 36% of a node's CPU to 2%, direct writes
included. In `bulk-put` the buffer gained nothing that showed above the noise, since appends were
already large there.

The price is that a failed write is heard of only at the seal. It is handled as a failed sync always
was: the file is distrusted from that block on. Space is still taken at the append, so a full node
refuses at once.

To choose the size of a write, we had six plain writers saturate the disk, beside another that wrote
and synced 12 KiB:

| Size of a write | CPU, s/GB | The small sync's p99, ms |
|---|---|---|
| 1 MiB | 0.18 | 7.6 |
| 256 KiB | 0.37 | 3.2 |

We took 512 KiB, which lies between them. On one node, writes of 128 KiB with a sync every 1 MiB
nearly halved the throughput (583 against 1,045 MB/s) for the same p99.

## What gained nothing

- **Pausing between the syncs of small chunks,** so that more share one. With a pause of 1 ms,
  `small-put` cost 877 us an operation against 817. With 0.5 ms, one node spent 37 us against 34.
  Under load, batches are large already. We had guessed that the sync was the cost of a small put,
  but it is a fifth of it, and two thirds is on the network threads.
- **Not filling the files for small chunks with zeros beforehand.** In a plain loop, writing and
  syncing 12 KiB took 0.14 ms and 88 us of CPU in a filled file, and 0.28 ms and 139 us in a growing
  one. The filling stays.
- **Blaming the keeper's comparisons of nodes.** They did not show in any profile. The runs were too
  short for a node's scrub of its data to start.

## The result, for one transfer alone

These are from `python3 -m bench.compare alone`. Each cell is the median time in ms for an object of
that size, and then for one of a byte more.

| Operation | 16 KiB | 256 KiB | 1 MiB | 32 MiB |
|---|---|---|---|---|
| put | 2.8, 2.8 | 4.4, 5.4 | 7.9, 9.5 | 85, 83 |
| get | 0.46, 0.47 | 0.93, 1.5 | 3.6, 3.8 | 50, 42 |

The largest step is 0.6 to 1 ms at 256 KiB, where an object stops being small: a put takes a second
sync, and a get moves to the connection for bulk. A long upload ran at 420 to 600 MB/s. With three
copies on one disk, the limit is a third of the best that this disk ever took, or 580 MB/s, so that
is 72% of the limit or more.

**Topic:** Storing bytes. We first chose buffered writes, by a measurement that misled us.
