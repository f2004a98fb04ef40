# A read that the page cache can serve stays on its thread

A storage node first tries each read with `RWF_NOWAIT`, which fails if the bytes are not in the
kernel's cache. Only then does it hand the read to a thread that may block. That makes a cached read
of 4 KiB cost under a third as much.

**Status:** decided in the first version, and still in force. The set-up is that of [the entry on
the disk's layout](storage-layout.md).

## The figures

These are three runs of cached reads of 4 KiB, 128 at a time. The CPU is the node's whole cost,
including TLS.

| Where a read runs | Thousands of reads a second | CPU for a read, us |
|---|---|---|
| Always on a thread that may block | 33, 34, 35 | 83, 76, 72 |
| **`RWF_NOWAIT` first** | 104, 81, 82 | 20, 20, 23 |

A miss goes to one of three bounded queues: small, bulk and repair. A failed `RWF_NOWAIT` read has
already set the device to work, though, so those queues bound threads, and only the gateways' credit
bounds what bulk reads have at the device.

**Topic:** Speed. Handing it to another thread cost over three times as much.
