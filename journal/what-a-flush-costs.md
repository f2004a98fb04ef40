# Flushes have their own share of the cores, and short ones need no read

This is about [work that has not landed](unlanded-speed-work.md).

A gateway's queue for its cores has a third share, for the flushes of live uploads. And a storage node's answer
that a chunk has grown carries the new bytes, if they are few.

**Status:** not in the product.

## Live uploads stood still on saturated cores

`bench.live --only farm` on five cores showed it in both of two runs. Each gateway had about 3,000 transfers waiting in the bulk queue, for
up to 8 s. A tenant's requests are served in order, and a transfer's turn moves up to 1 MiB. A live upload's turn moved one flush, and its follower then queued again.

| One run each, with the servers on three cores | Flush to follower, p50 | p99 | Video delivered, of 1.5 MB/s | The farm's slow puts |
|---|---|---|---|---|
| In the bulk share | Over 13 s | Over 15 s | 0 | 86 MB/s |
| **In a share of their own** | 78 ms | 602 ms | 1.36 MB/s | 86 MB/s |

The first guess was that they waited at admission, as new bulk. `keelhaul top` showed that they had begun.
The share of small operations was not tried: 40,000 sends a second to followers would stand in front of every small get.

## Where the CPU goes

With 40 channels of 20 followers on four gateways, one flush of audio made about 11 requests to storage nodes: three previews, a wait and a read for each
of three gateways, and its part of the appends. One of video made 18. Each segment also cost 45 reads of the catalog.

The profile is flat. Switching and waking threads is a fifth of it, for audio and video alike, and encryption and copying are only 12% for video.
So at that load a flush costs its messages, and its bytes matter little.

| 60 audio channels, three runs in turn | Gateways, in cores | Storage | Small get, p99 |
|---|---|---|---|
| A wait and a read | 0.75, 0.77, 0.76 | 0.41, 0.42, 0.41 | 10.3, 9.1, 7.9 ms |
| **The bytes in the wait's answer** | 0.67, 0.63, 0.70 | 0.36, 0.34, 0.37 | 18.8, 9.0, 9.1 ms |

That is 12% of their CPU. These were five cores of a busy machine, where no gain in the small p99 could be seen.
Video gains nothing at 200 ms a flush, since an answer has no pages, and carries only the 4,000 bytes that its slot pays for.

## Not built

- Previews to one replica only. Gateways differ in which they prefer, and would wait 250 ms at the wrong one.
- One read of the catalog for all of a gateway's followers that ask for a name together. It might save half of the 45.

**Topic:** Operations on objects and buckets. Behind thousands of transfers, a live stream got one turn in 8 s.
