# Benchmarks compare Keelhaul with a bare relay

Benchmarks compare large transfers with a *relay*, a small program that has the same hops,
encryption, checksums, coding, writes and syncs, and nothing else. By its profile, what Keelhaul
spends beyond that is mostly not copies or checksums, so we left those as they are.

**Status:** decided in the second version, and still in force. The relay's CPU is our *floor*: the
least that the job could cost.

## The problem

The benchmarks used to compare with a "limit", which added up the cost of tokio-rustls for each end
of a connection, and of the disk. It came to 6.4 s/GB for an upload and 2.7 for a download. But [our
own record layer](tls-records.md) is cheaper than tokio-rustls, so Keelhaul could go below its
limit, and a ratio to it said nothing about what was left to gain.

## The relay

`bench/bare-relay` gives each transfer a blocking thread for the gateway and one for each storage
node. They pass *cells*, which are the 256 KiB of a stripe that one node keeps, over loopback TCP,
in AES-GCM records of 16 KiB that are encrypted from the cell and decrypted into it. Every hop
verifies each block's CRC-32C. The gateway also computes the body's CRC-64 and the parity. Nodes
write directly to preallocated files, and sync once for each object of 4 MiB. Downloads come from
the page cache.

It does not use rustls, which would add copies that Keelhaul does not make, and so raise the floor.

On an 8-core EPYC VM with six cores for the servers, each from one or two runs, with the relay run
just before:

| Figure | Relay | The first version (`01ce931`) | Keelhaul with erasure coding |
|---|---|---|---|
| Uploads as 4+2, s/GB | 2.0 to 2.4 (3.6 as three copies) | 4.23, 4.60 | 2.58, 2.69: 1.26 and 1.18 times the relay |
| Uploads, MB/s | 1,420 (the disk takes 2,600) | 924, 813 | 1,691, 1,707 |
| Downloads, s/GB | 0.87 to 0.94 | 1.32: 1.49 times the relay | 1.56: 1.78 times the relay |
| One download alone, MB/s | 2,000 to 2,250 | 1,898: 90% of the relay | 1,778: 79% of the relay |

The relay is a floor for CPU only. It writes 256 KiB at a time and shares no syncs, so Keelhaul's
uploads are faster than its own.

*A wrong guess:* the disk's speed was first taken from three writers that extended their files.
Keelhaul then reached 119% of "what the disk allows". Seven writers with preallocated files gave
144%. What was missing was huge pages, without which a direct write reaches the device in hundreds
of pieces; with them it is 101%. A process's own `write_bytes` was as misleading: it said 3.0 bytes
for each uploaded byte where the device took 2.0, since it counts the page cache that was dirtied.

## What is left above the floor

The plan was to decrypt straight into the storage node's write buffer, and to join the gateway's
passes over each block. These are the shares of each role's CPU in a profile, with coding:

| Work | Upload: gateway | Upload: storage node | Download: gateway | Download: storage node |
|---|---|---|---|---|
| AES-GCM | 22% | 10% | 25% | 18% |
| The kernel's copies | 6% | 7% | 7% | 19% |
| Our own copies | 3% | 10% | 4% | under 1% |
| Checksums | 9% | 6% | 7% | 4% |

- **Our copies are 6% of an upload and 2% of a download.** An earlier profile, of three copies on a
  Xeon, had put them at 13% of an upload. Removing them is also harder than it looked. A record's
  plaintext is a block and one more byte, so a page of 16 KiB cannot take it. And a block that is
  decrypted into its place in the write buffer has taken a place on the disk before its checksum or
  its chunk is known. Uploads meet their target without it, so it was not built.
- **The gateway's two checksums of an upload are different ones,** the block's and the body's, and
  the relay computes both. Joining the passes would save only the second's cache misses, about 1%.
- **Downloads miss their target, and coding made them more expensive:** every read is now one cell
  of 256 KiB, where it could be 1 MiB. The gateway also spends twice as long encrypting a byte as
  decrypting it. That suggests cache misses, since a page is filled on one thread and sent from
  another, with tens of MB in flight. No single function of ours has over 1.2% of the samples. The
  next things to try are one read for several cells of a piece, and less in flight for each stream.

**Topic:** Speed. Keelhaul could go below the "limit" that they used before.
