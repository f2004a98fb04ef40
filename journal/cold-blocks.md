# Fetching a block ahead of the cipher, and other changes that did not widen a connection

A connection carries about 1.1 GB/s on a quiet machine of 32 cores, and none of the changes below moved that. Prefetching
gave a quarter more on twelve busy cores, and nothing on the quiet ones, so it was not kept.

**Status:** open. [The patch](patches/bulk-switches.patch) applies to `6e69178b`, and has each behind a variable, such as `XPE=1`.

## The problem

Encrypting was 21% of a gateway's CPU in gets, and decrypting 3%. A block is written on one core and encrypted later on another, and the
cipher's long loop waits for a few lines at a time. Microseconds for one block on a busy Zen 5, in two runs:

| | In the cache | Not | All lines prefetched | The next block's | The start of each 4 KiB | Each line read first |
|---|---|---|---|---|---|---|
| AES-GCM | 1.6, 1.0 | 6.5, 4.5 | 3.3, 3.1 | 3.7, 3.0 | 4.8, 3.5 | 4.8, 3.3 |
| CRC-32C | 0.4, 0.7 | 2.9, 4.8 | 2.3, 2.4 | 2.3, 2.6 | 2.2, 2.4 | 2.7, 3.0 |

## What was tried

MB/s of 32 gets of 4 MiB on one connection, with the data in memory. Each row but the first also reads tmpfs on the link's own thread.

| | Twelve cores of a busy machine | 32 quiet cores |
|---|---|---|
| Nothing | 1,411, 1,341 | 1,225, 1,087, 1,006 |
| Only that read | 1,393, 1,309 | |
| Prefetching before the cipher (`XPE`) | 1,739, 1,716 | 1,116, 1,198, 979 |
| ... and a block's CRC taken as it arrives (`XARR`) | 1,646, 1,482 | |
| ... and a cell sent whole (`XWH`) | 1,713, 1,619 | |
| ... or twice the read-ahead (`XSB`, `XMR`) | 1,572, 1,588 | |
| ... or four times as much unsent in the kernel (`XUS`) | 1,510, 1,471 | |
| Prefetching, that CRC, whole cells and twice the read-ahead | | 1,220, 1,132, 1,038 |

On the quiet cores the last row took one get of 256 MiB from 1,022, 900 and 858 to 1,041, 1,046 and 912. With prefetching, 32 puts fell from 2,285, 2,332
and 2,403 to 2,119, 2,176 and 2,285, and `farm-mix` cost no less. We had taken the busy machine's figure for the answer.

In `farm-mix` a gateway made 1,100 calls a second to change a socket's limit, as each burst found its size of batch again. Remembering that size (`XKB`) cost
8.50, 7.56 and 8.35 s/GB, against 9.05, 7.75 and 8.47 without, and 8.46, 7.71 and 8.23 with no prefetching either.

## Beside the peers

MB/s on the 32 quiet cores: the median of three rounds, and the worst. One generator drove each system and checked every byte, with 13 cores, and the servers had 19. Keelhaul had one gateway
and seven storage nodes. The build had the patch, with prefetching, and for S3's puts [a wider window](seals-in-rounds.md#eight-stripes), neither of which is in the product. SeaweedFS's puts were not run.

| | Native | A gateway's own front | A separate front | MinIO | SeaweedFS | Native; own front, over the best peer | Target |
|---|---|---|---|---|---|---|---|
| 32 gets of 4 MiB | 4,279 (4,080) | 5,212 (5,139) | 3,516 (3,450) | 3,617 (3,468) | 4,660 (4,581) | 0.92; 1.12 | 1.6; 1.1 |
| 32 puts of 4 MiB | 2,176 (2,119) | 1,980 (1,729) | 1,554 (1,429) | 2,084 (1,772) | | 1.04; 0.95 | 1.6; 1.2 |
| One get of 256 MiB | 903 (900) | 737 (654) | 715 (690) | 535 (497) | 450 (436) | 1.7; 1.4 | 4; 1.5 |
| One put of 256 MiB | 680 (669) | 490 (471) | 431 (377) | 387 (381) | | 1.8; 1.3 | 3; 1.5 |

The native gets are four times what one connection carries, and S3's, on 32 sockets, are faster.

The Go client made 1,020 (906), 833 (681), 719 (710) and 519 (519) in those four rows, with five cores of an overloaded machine and the servers of `05d994d3` on seven.
Those cannot be compared with the table. Python was not timed.

## Where the time goes

On the busy machine, at 1.3 GB/s, the thread that read the client's socket spent 11 of a block's 12.8 us:

| | us |
|---|---|
| The kernel's copy, of bytes that the sender's core wrote | 2.9 |
| Decrypting | 2.8 |
| Our copy, into a page that the application's core read last | 2.4 |
| System calls, waking the readers, and frames | about 3 |

So the receiver is as serial as the sender, and easing one leaves the other. Twice the rate needs the read on one thread and the decrypting on another,
and the same for sending. Decrypting straight into the page would save a copy, but a record's plaintext is a byte longer than a page. Neither was built.
The quiet machine was not profiled.

**Topic:** Speed. Both ends of a connection wait for other cores' caches.
