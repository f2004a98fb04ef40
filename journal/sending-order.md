# New streams are sent first, in writes of half a millisecond

A connection sends the first 16 blocks of a new stream ahead of the blocks of large transfers, which
are still guaranteed one block in 33. Each write to the socket holds only what the socket takes in
about half a millisecond, so little is ever queued ahead of a new stream.

**Status:** decided in the first version, and still in force. Bulk's share and the choice of CUBIC
[have changed since](moving-transfers.md).

## Why 16 blocks, and not one

One in a hundred of the farm's thumbnails is five blocks or more. If only its first block went
ahead, such a thumbnail would wait four times for 127 other streams, and so would set the p99.

## Wrong guesses about the socket

- **That a blocked write means a slow link.** At first, the batch of blocks in one write grew while
  the kernel took it whole, and shrank when it did not. But we limit the kernel's unsent bytes to
  16 KiB with `TCP_NOTSENT_LOWAT`, and then it often refuses a part, on any link. The sender cost
  0.55 CPU seconds for each GB (s/GB), where bare TLS cost 0.37 (medians of five runs, on a busy
  Xeon). Batches are now sized by time, and the kernel's limit follows their size.
- **That congestion control can be left to the host.** Our host's default was BBR. In six
  alternating runs, the sender of one stream cost 0.53 to 0.74 s/GB with BBR, and 0.47 to 0.73 with
  CUBIC. With 128 streams it cost 0.69 to 0.92 against 0.54 to 0.72. So Keelhaul asks for CUBIC.
- **That rustls reads in large pieces.** It reads 4 KiB at a time whenever its buffer has been
  emptied, so a lone block took five system calls. A read buffer for each thread cut the cost of one
  stream from 1.6-2.1 to 1.0-1.5 s/GB. With 128 streams it was no better, and may have been worse
  (1.5-2.0 against 1.2-1.7). We kept it for traffic that comes in bursts. rustls [no longer reads
  the socket](tls-records.md).

**Topic:** Sharing connections and memory. A thumbnail must not wait for 127 large transfers.
