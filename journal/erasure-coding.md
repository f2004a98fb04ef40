# Erasure coding

Large uploads are coded in the gateway as they pass, a *stripe* of 1 or 1.5 MiB at a time, and what arrives slowly stays as three copies. A storage node treats each
*position* in a coded placement group as a group of its own, called a *column*. A stripe takes over the pages in which its blocks arrived, so neither the store nor
the transport learned much that is new. [The design](../docs/design/coding.md) describes the result. This is why it is so.

## The problem

The farm uploads 380 TB a day, and three copies make that 1,140. Bulk uploads are bound by the disks, and those writes are what delays small puts.
But a gateway has 136 KiB for each of 7,680 streams, so it cannot collect a stripe of 1 MiB from each of 2,000 slow uploads.

Four designs were compared beforehand, by arithmetic and a prototype of the write path alone. For each byte of the farm's large uploads, with 4+2:

| | Disk writes | At rest | Why not |
|---|---|---|---|
| Split each block of 16 KiB | 1.5 | 1.5 | Every read goes to four nodes, and there are twice the write requests. |
| Code only fast uploads | 3 | 3 | The farm has none. |
| Write copies, and convert them later | 4.5 | 1.5 | It writes more than before, and needs all that the next needs, and a converter. |
| **Clients gather a stripe, and the gateway codes the burst** | 1.54 | 1.54 | |

The arithmetic is `rusty_erasure`'s, at 26 to 37 GB a CPU-second. It is young, so it is pinned, and the format is fixed by vectors that ISA-L made.

## A node that returns at another position

The plan put a piece's index in its key. Three ways to hold that were weighed:

| | What goes wrong |
|---|---|
| One piece of a chunk on a node, replaced if it has the wrong index | The old piece is deleted before the new one is durable, and may be one of the last four. |
| A node may return only to the position that it left | With seven nodes it is the only spare. If a second node then dies, neither move can ever end. |
| **Each position is a group of its own to the store** | Nothing. Digests, inventories, removal and dropping all work on it unchanged, and only the epoch is shared. |

So the keeper's unit changed from a node to a *holder*, a node and a column, and its routine for repair stayed as it was. "Each piece in its own
failure domain" then is a matching and not a count, since one node may have two positions while another position is on two nodes.

## Memory for a stripe

We meant to grant a stripe's pages to the client as credit. That would have needed a second kind of window, with its own take-back, and would have moved
one stripe for each round trip. Instead the window stays as it is, and each block that arrives is charged to the stripe's lease in place of the window.
The credit comes back as though the block had left. That is a dozen lines in the transport, a stalled stripe leaves no extra credit behind, and a copy inside the
gateway is coded by the same code.

The rule as first written, "wait for a stripe's memory; seal a stripe that stalls for 2 s", fails its own test. In 256 MiB the pool has 42 stripes, so 7,000
uploads that each stop in one would keep an honest upload waiting for over five minutes. Sealing sooner only shortens that. What matters is what the pool's
holders are waiting for. If it is disks, waiting is right. If it is their clients, it is not: so when stripes that have been filling for 250 ms have over half of the
pool, everyone in the queue goes on as copies.

The plan also sealed a stripe early if memory was wanted. Stripes take only surplus, for 2 s at most, so nothing that a stream needs can wait for one, and we left that out.

## Checking what is decoded

The plan kept all `k` data checksums with each block of parity, and every piece's sum in every label. One CRC of the row's checksums does the same work:
a decoder has the whole row, so it can compute that sum again. It is 2 KiB for the largest chunk, fits in the seal, and needs no change to appends or to the table of blocks.

That does not catch a wrong encoder until the parity is needed. So each node also computes a sample of its own parity afresh, and a piece that differs is
treated as damaged. At first that mended nothing: repair copied the blocks that passed their checksums from the damaged piece itself, as it does for copies, and
called the result good. Our test only counted repairs. Once it also read through the mended parity, it failed. Damaged parity is now always computed again.

## Smaller choices

- **The last stripe's cells are as small as will hold it,** with no least size of 64 KiB. The geometry then follows from the size, and the chunk records only its
  scheme.
- **Parity is computed when the stripe is whole,** not as blocks arrive, since the size of the last cells is not known before. It overwrites its pages, so there is
  nothing to zero but padding.
- **Tails and manifests are coded.** At first anything of 256 KiB or less was copies. But then three failures could take a 6+3 object by its last byte, or by the
  list of its chunks.
- **A *remnant*, a chunk with too few pieces to be read, is not ill health.** A gateway that dies among its seals leaves a copy that repair can complete, but perhaps
  too few pieces. Counting those as short would keep a cluster unhealthy until the collector could prove them garbage, which takes minutes. They are left to the
  sweep, and to the audit if the catalog names them.
- **A layout has no new encoding.** Its chunks may be of different schemes, so each says its own.

## What it gained

One VM of 8 cores and one disk, with the load generator, a gateway and seven storage nodes on it. The same release build (without LTO) ran alternately with and without
`erasure_coding`, on a fresh cluster each time. Every run is shown. CPU is the gateway's and the storage nodes' together, from start to end.

| | Three copies | 4+2 |
|---|---|---|
| `bulk-put`, MB/s | 474, 536, 549 | 1,132, 1,125, 1,104 |
| its CPU, s/GB | 4.5, 4.2, 4.6 | 3.2, 2.9, 3.1 |
| `bulk-get`, MB/s | 3,308, 2,987, 2,819 | 3,025, 3,082, 2,534 |
| its CPU, s/GB | 1.7, 1.9, 2.0 | 1.9, 1.8, 2.2 |
| One upload of 200 MiB alone, MB/s | 777, 898, 1,065 | 1,349, 1,084, 1,441 |
| One download alone, MB/s | 1,209, 1,243, 1,084 | 1,606, 2,056, 1,545 |
| Ranges of 64 KiB, 2,000 a second: p99, ms | 3.0, 4.0, 3.0 | 3.0, 3.3, 1.4 |
| the same with a node killed (later, and not alternated) | | 1.9, 1.7, 1.7 |
| `farm-mix`: bytes sent to storage for each uploaded | 3.00, 3.00 | 1.56, 1.56 |
| bytes written to the device for each | 3.22, 3.24 | 1.81, 1.81 |
| its CPU, s/GB | 5.9, 6.5, 6.0 | 5.8, 6.2, 5.8 |
| its small get p99, ms | 5.2, 9.1, 4.3 | 3.1, 57, 5.6 |

The two ratios for `farm-mix` are from 17 s in the middle of a run, with a client that gathers stripes. 97% of its bytes were coded, and the rest are thumbnails. The target for the device was 1.75:
the quarter of a byte that is not data is about the same with copies, and we have not broken it down. Coding saves `farm-mix` next to no CPU, and many downloads at once are perhaps a
twentieth slower, in reads a quarter of the size. The tails vary too much on this machine to show anything; in the second pair of `farm-mix` runs, small puts had a p99 of over 160 ms both ways.

With 7,000 uploads that each announced a stripe and stopped, a gateway with 256 MiB grew by 94 MiB. 43 stripes stalled, and the other uploads went on as copies. A neighbour's 2 MiB took 442 ms once, and then
67 to 153 ms (one run, a debug build, on a busy machine).

Two soaks of five minutes found no violation and no failed call: 57 faults on 4+2, and 98 on 6+3, three at a time, while nodes were added and removed.

## What a second reading found

Each of these has a test on real nodes that failed before it was mended.

- **A tenant with a memory limit could hold the whole pool.** An upload took its permit and then waited, for up to 1 s, for pages within its tenant's limit.
  A tenant of 16 MiB thus held all 42 permits with a few stripes, and too few of those were late for anyone to stop waiting. The permit is now given back first.
- **One tenant's stalled stripes turned everyone's uploads into copies,** which doubles their writes and survives one failure less than 6+3. We weighed having a late stripe give
  back its permit, but then a few tenants could fill the surplus with stalled stripes. Instead the tenants that are not to blame get a bounded overdraft.
- **Decoded blocks escaped their tenant's limit.** They were charged to the connection, so their stream seemed to hold nothing, and a stream that holds nothing is always given
  more. They now count against the stream. Those pages can also come from the reserve for newcomers now, as a stream's first page can (this has only a unit test).
- **Empty pieces were taken to be needed.** A chunk of one block, such as a manifest, can be read from any one of its `m + 1` pieces that have bytes. With fewer than `k` records
  it counted as a remnant all the same, so repair left it alone. The audit then named readable objects as lost. A manifest, which the audit reads, would not have been reported at all.
- **A resumed upload forgot that it had been coded,** and kept a short tail as copies.

## Not done

- A cluster that has coded groups can never again have fewer nodes than they are wide, even if they are empty. Taking a group off the map safely needs a protocol of its own.
- Nothing converts old copies. A gateway that is short of surplus memory writes copies, and they stay so.
- When more uploads share a slow link than the pool has stripes, their stripes are late, and those that wait get copies. Judging a stripe by its pace instead would code them all, but a few slow
  clients could then keep a fast one waiting.
- A stripe and its seal are two requests, even when the stripe is the whole chunk.
