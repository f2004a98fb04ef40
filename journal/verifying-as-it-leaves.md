# Verifying a cached block just before it is encrypted would save a tenth

This is about [work that has not landed](unlanded-speed-work.md).

With [this patch](patches/verifying-as-it-leaves.patch), a bulk download queues cached blocks unverified, and its connection verifies each just before it encrypts it. The bytes then come from memory
once, not twice. That saves about a tenth of the servers' CPU on popular gets.

**Status:** open. The patch is not applied. It passed the gateway's and the transport's suites and six simulated histories, but its three new tests
have not been seen to fail. With it, small gets and copies still verify a block when they take it.

## The problem

With every read a hit, a gateway spent 0.16 s/GB on checksums and 0.27 on encrypting. Alone, the cipher takes 0.06 on a block that is in the core's
cache, and 0.23 on one that is not. So the checksum brought each block in, and by its turn it had gone again: up to 4 MiB wait for a socket, and
the connection's task often runs on another core.

## The options

Gets of 4 MiB, 32 at once, of 160 MiB of objects. Each figure is the servers' CPU over that of the unchanged code, from alternating runs of half a second.
Those with three cores were on a busy machine, and used a stand-in that computed the same checksum at the same place.

| | Three cores, 14 rounds | The same, in shuffled order | Six cores, 24 rounds |
|---|---|---|---|
| Unchanged, s/GB | 0.81 | 0.94 | 1.31 |
| Unchanged, on a second cluster | | 1.02 | |
| **Verified as it leaves** | | **0.90** (quartiles 0.83, 0.92) | **0.90** |
| The next block is prefetched while one is encrypted | 0.91 | | 0.96 |
| Both | 0.77 | | 0.96 |

The last column shares [a flaw of order](bulk-cpu.md), which the middle one was run to rule out. In the middle one, a stream of 4 KiB gets ran
beside the bulk. Its p99 was 14.1 ms before and 13.1 after.

Prefetching needs `unsafe`, and its gain did not repeat, so it was not kept. Nor was a backlog of 512 KiB for each socket: 0.87, 0.69 and 0.85 s/GB against 0.83, 0.91 and 0.79.
The gain through a gateway's own S3 front was not measured.

## The price

A block that is damaged in memory is then found after its frame has been counted against credit. So it cannot be quietly read again: the
gateway drops it from the cache and closes the connection, and the client resumes. No damaged byte is sent. A stalled download holds no blocks, as before.

## What is left

Of the gateway's 0.98 s/GB before the change, the kernel's TCP and wake-ups had 0.36, the checksum and the cipher 0.43, and all else 0.19. One pass from memory and one from
the cache should cost about 0.22.

**Topic:** Speed. Each popular byte came from memory twice.
