# Large uploads are erasure-coded in the gateway, as they pass

A client gathers a *stripe* of 1 or 1.5 MiB and sends it at once, and the gateway computes its
parity and sends each storage node only its own piece. A large upload is therefore written once, at
about half the size of three copies. What arrives too slowly to make a stripe is still stored as
three copies.

**Status:** decided in the second version, and still in force. [The
design](../docs/design/coding.md) describes the result. Other entries say [how clients gather a
stripe](bursts.md), [how nodes keep pieces apart](coded-columns.md), [where a stripe's memory comes
from](stripe-memory.md), and [how decoded bytes are checked](checking-parity.md).

A scheme is written as `k`+`m`. With 4+2, a chunk is stored as four pieces of data and two of
parity, on six nodes, and any four pieces are enough to read it. A *cell* is one piece's share of
one stripe.

## The problem

The farm uploads 380 TB a day, and three copies make that 1,140 TB. Large uploads are limited by the
disks, and their writes are what delays small puts. But a gateway has 136 KiB for each of 7,680
streams, so it cannot collect a stripe of 1 MiB from each of 2,000 slow uploads.

## The options

We compared four designs beforehand, by arithmetic and with a prototype of the write path alone. The
figures are for each byte of the farm's large uploads, with 4+2.

| Design | Bytes written to disks | Bytes stored | Verdict |
|---|---|---|---|
| Code each block of 16 KiB by itself | 1.5 | 1.5 | Every read goes to four nodes, and there are twice as many write requests. |
| Code only the uploads that arrive fast enough to fill a stripe | 3 | 3 | The farm's encoders all upload slowly, so nothing would be coded. |
| Write three copies, and convert them later | 4.5 | 1.5 | It writes more than before. It also needs all the code for reading and repairing pieces that the last design needs, and a converter besides. |
| **The client gathers a stripe and sends it at once, and the gateway codes it** | 1.54 | 1.54 | Chosen. The clients hold the bytes, and a slow upload reaches the gateway as a series of fast ones. |

Parity is computed by the `rusty_erasure` library, at 26 to 37 GB for each CPU second. That library
is young, so its version is pinned, and our format is fixed by test vectors that Intel's ISA-L made.

## Smaller choices

- **The cells of a chunk's last stripe are as small as will hold it,** where the plan had a least
  size of 64 KiB. Every offset then follows from the chunk's size, and the chunk records only its
  scheme.
- **Parity is computed when the stripe is whole,** not as blocks arrive, since the size of the last
  cells is not known before. The computation overwrites its pages, so only padding has to be zeroed.
- **The short last chunk of an object is coded too, and so are *manifests*,** the chunks that list a
  long object's other chunks. At first anything of 256 KiB or less was stored as copies. But then
  three failures could destroy the last byte of a 6+3 object, or its list of chunks.
- **A *remnant*, a chunk with too few pieces to be read, does not make the cluster unhealthy.** A
  gateway that dies while it completes a chunk may leave too few pieces for repair to rebuild the
  rest. Counting those as damage would keep a cluster unhealthy until [collection](collection.md)
  could prove them garbage, which takes minutes. They are left to collection, and [the
  audit](audit-of-the-disks.md) reports one if the catalog names it.
- **An object's list of chunks has no new encoding.** Its chunks may be of different schemes, so
  each states its own.

## What it gained

One VM of 8 cores and one disk, with the load generator, a gateway and seven storage nodes on it.
The same release build (without link-time optimisation) ran alternately with and without
`erasure_coding`, on a fresh cluster each time. Every run is shown. CPU is the gateway's and the
storage nodes' together, from start to end.

| Figure | Three copies | 4+2 |
|---|---|---|
| `bulk-put`, MB/s | 474, 536, 549 | 1,132, 1,125, 1,104 |
| its CPU, s/GB | 4.5, 4.2, 4.6 | 3.2, 2.9, 3.1 |
| `bulk-get`, MB/s | 3,308, 2,987, 2,819 | 3,025, 3,082, 2,534 |
| its CPU, s/GB | 1.7, 1.9, 2.0 | 1.9, 1.8, 2.2 |
| One upload of 200 MiB alone, MB/s | 777, 898, 1,065 | 1,349, 1,084, 1,441 |
| One download alone, MB/s | 1,209, 1,243, 1,084 | 1,606, 2,056, 1,545 |
| Ranges of 64 KiB, 2,000 a second: p99, ms | 3.0, 4.0, 3.0 | 3.0, 3.3, 1.4 |
| the same with a node killed (later, and not alternated) | | 1.9, 1.7, 1.7 |
| `farm-mix`: bytes sent to storage for each uploaded byte | 3.00, 3.00 | 1.56, 1.56 |
| bytes written to the device for each uploaded byte | 3.22, 3.24 | 1.81, 1.81 |
| its CPU, s/GB | 5.9, 6.5, 6.0 | 5.8, 6.2, 5.8 |
| its small get p99, ms | 5.2, 9.1, 4.3 | 3.1, 57, 5.6 |

The two ratios of bytes for `farm-mix` are from 17 s in the middle of a run, with a client that
gathers stripes. 97% of its bytes were coded, and the rest are thumbnails. The target for bytes
written to the device was 1.75, and was missed. The device takes about a quarter of a byte more than
is sent to storage, with copies as with coding, and we have not broken that down.

Coding saves `farm-mix` next to no CPU. Many downloads at once are perhaps a twentieth slower, since
each read from a node is a quarter of the size. The tails vary too much on this machine to show
anything: in the second pair of `farm-mix` runs, small puts had a p99 of over 160 ms both ways.

Two long runs under faults, of five minutes each, found no broken guarantee and no failed call. One
had 57 faults on 4+2, and the other 98 on 6+3, three at a time, while nodes were added and removed.

## Bugs that a second reader found

Each has a test on real nodes that failed before it was mended. [Two
more](stripe-memory.md#bugs-that-a-second-reader-found) concerned the memory for stripes.

- **Decoded blocks escaped their tenant's memory limit.** They were charged to the connection, so
  their stream seemed to hold nothing, and a stream that holds nothing is always given more. They
  now count against the stream. Like a stream's first page, they can also come from [the memory that
  is kept for other tenants](tenant-shares.md); that part has only a unit test.
- **Empty pieces were taken to be needed.** A chunk of one block, such as a manifest, has bytes in
  only one piece of data and the `m` of parity, and can be read from any one of those `m + 1`. With
  fewer than `k` pieces present it counted as a remnant all the same, so repair left it alone. The
  audit then named readable objects as lost. A manifest, which the audit reads, would not have been
  reported at all.
- **A resumed upload forgot that it had been coded,** and stored its short last chunk as copies.

## Not done

- A cluster that has coded groups can never again have fewer nodes than such a group has pieces,
  even if they are empty. Taking a group off the map safely needs a protocol of its own.
- Nothing converts old copies. A gateway that is short of surplus memory writes copies, and they
  stay so.
- A stripe and the request that makes its chunk durable are two requests, even when the stripe is
  the whole chunk.

**Topic:** Storing bytes. Converting copies later would write 4.5 times the bytes, in place of 1.5.
