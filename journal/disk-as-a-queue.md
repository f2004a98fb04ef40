# Holding bulk writes back did not quicken small puts

On a quiet machine whose nodes share one disk, a small put's p99 in `farm-peak` is 2.1 to 2.3 times its control's. A controller that shortens and
delays bulk writes by the delay that small syncs meet gained nothing above the noise, and was not kept.

**Status:** open. [The patch](patches/write-pace.patch) applies to `6e69178b`.

## Where the wait is

A small put's p99 in ms, on 32 quiet cores with one virtio disk, in three rounds:

| | |
|---|---|
| `farm-control`, on the disk | 5.2, 5.6, 6.9 |
| `farm-peak`, in memory | 7.3, 7.4, 8.7 |
| `farm-peak`, on the disk | 10.8, 12.7, 15.6 |
| ... with the controller | 10.8, 13.4, 13.5 |

So the disk adds 3.5 to 7 ms, and the rest is there with no disk. A small get's p99 is about 5.5 ms either way.

We traced the device for 4 s of such a run, on a busy machine. It had about 14,000 requests a second. A sync of small chunks took 0.57 ms, and 3.0 at its p99, and
those of the catalog were alike. A put waits for the slowest of three such syncs, and then for the catalog's and the notes'. Each is two or three writes and a flush.

| Bytes in the device ahead of a small write | Share of those writes | p50, p90 in ms |
|---|---|---|
| Under 512 KiB | 91% | 0.09, 0.20 |
| To 1 MiB | 5% | 0.26, 0.65 |
| To 3 MiB | 3% | about 0.4, 1.0 |
| More | 0.3% | 1.4, 3.4 |

So small writes do wait behind bulk, but for about 0.15 ms for each run of 512 KiB. A node has one such write in flight, and what is ahead is mostly other nodes',
which its controller cannot hold back. Large chunks also made a quarter of all syncs.

## The controller

A node times its small syncs, apart for those that overlapped a bulk write. While those take over twice as long as the others, writes are halved, down to 128 KiB, and each
first lets the sync that is under way end. [The network's controller](pacing-bulk.md) was not used: it sets a window, and a node's is already one write.

With a throttled disk for each node, of 10,000 operations and 150 MB a second, and only `farm-peak`'s puts, on twelve cores of an overloaded machine:

| | A small put's p99, ms |
|---|---|
| No bulk | 10 |
| As it is | 42, 63, 59 |
| Shorter writes | 217, 91, 35 |
| Shorter writes that also wait | 56, 67, 64 |

That machine's noise was larger than any gain could be. The throttle also counts a sync as one trip, and so cannot show what waiting saves. The patch deserves a run on
machines that each have a real disk.

**Topic:** Storing bytes. On a shared disk, what is ahead of a sync is other nodes' bulk.
