# Bulk that is backed up cannot take the memory of small requests

Requests of 256 KiB or less have a twentieth of a gateway's memory budget that bulk cannot take. A
bulk read waits in a queue for its storage node before it takes any memory. An overloaded gateway
therefore slows down, where it used to collapse.

**Status:** decided in the first version, and still in force. [One fair queue](one-fair-queue.md)
has since replaced the permits and the share of slots that are described here.

## Three causes of the collapse

We found each by running `farm-mix` at two to four times its bytes, on [an 8-core
VM](gateway-threads.md) that also ran the clients.

1. **Bulk that is backed up fills all the memory that it may.** A thumbnail then waited in one queue
   with thousands of streams, for one page at a time. Hence the share for small requests. Uploads of
   unknown size also counted as small for their first 256 KiB, which put a quarter of the slow
   uploads' bytes on the storage connection for small requests. With both changed, and with [clients
   gathering blocks](replaced/gathering-blocks.md), one gateway thread at twice the load gave a small get p99
   of 0.2 to 0.3 s. Before, it gave 7.7 s at the normal load.
2. **Writes took every stream slot on a storage node's connection for bulk** when the disk was
   behind, so reads that the page cache could have served waited for the disk. Writes were limited
   to a quarter of the slots.
3. **Reads took their memory and then queued.** Thousands of them did, so each stream's share of
   memory shrank, reads became smaller, and each byte cost more. A bulk read now first waits for a
   permit to use its node, and holds nothing meanwhile.

| `farm-mix` at 4 times its bytes | Before | With permits (**kept**) |
|---|---|---|
| MB/s | 787, 702, 769 | 1,262, 985, 792, 1,026 |
| CPU, s/GB | 7.7, 9.1, 8.2 | 4.5, 6.1, 7.8, 5.9 |
| small get p99, ms | 93, 132, 92 | 51, 95, 113, 128 |
| small put p99, ms | 217, 233, 134 | 545, 958, 238, 287 |
| At 2 times: share delivered of the kind of operation that did worst | 94.3% | 99.5% |
| At 2 times: small get and put p99, ms | 93, 285 | 44, 77 |

Deep in overload, small puts got worse. We guessed that they were now waiting for the *storage
nodes'* memory, and kept a part of that for small requests too. In three more runs their p99 was 213
to 236 ms, beside 238 and 287 without, so the guess is unproved. The permits are kept for the last
two rows, which are where a farm would run.

**Topic:** Sharing connections and memory. An overloaded gateway used to collapse.
