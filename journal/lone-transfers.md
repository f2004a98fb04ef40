# A lone download starts with a wide window, and a copy reads ahead

A download that is alone on its connection starts with 2 MiB of credit, which halves with each other stream. A copy within the cluster keeps 2 MiB
of reads ahead of its writes.

**Status:** in force, in the Rust client and those built on it. The set-up is that of [the cache](popular-chunks.md#the-figures), which was off.

## One get of 4 MiB

It spent much of its time waiting for its window to grow from 256 KiB.

| First window | MB/s |
|---|---|
| 256 KiB | 300, 403, 344 |
| **2 MiB** | 423, 532, 513 |
| 4 MiB, with a gateway that reads twice as far ahead | 501, 567, 480 |
| MinIO | 249, 371, 365 |
| SeaweedFS | 287, 345, 369 |

That is 1.5 times what it was, and 1.4 times the best peer. The target was twice the peer.

A wide window for every stream would make each stalled one cost its client eight times as much. Halving bounds the extra at under 4 MiB for a connection,
and a client that is short of memory gives none. A gateway holds nothing more. With 4 MiB, a download of that size which nobody read was
fetched whole, and a test of slots noticed.

## A copy

It had one read of one cell in flight, and none while it wrote. These are copies of 512 MiB on one disk, timed around `keelhaul cp` or `curl`.

| | MB/s | Servers' s/GB |
|---|---|---|
| `ef32bf44` | 118, 215, 252 | 8.4 |
| **Reading ahead** | 455, 587, 543 | 6.9 |
| The same, with [direct reads](direct-reads.md) | 497, 539, 359 | 7.1 |
| MinIO | 429, 485, 441 | 8.1 |

That is over twice what it was, and 1.1 to 1.2 times MinIO. The target was twice MinIO. A copy is a get and a put, and at 7 s/GB six
cores could not reach that even if they were all busy.

The first version joined the blocks of several reads. An object that was sent in parts has short blocks in its middle, and each must end a
chunk. The test that copies parts of awkward sizes caught it.

**Topic:** Speed. Both waited for round trips.
