# A cell's first read goes past the page cache

A storage node reads a cell directly from the device, unless it has read that cell lately. That saves an eighth of all servers'
CPU on reads from the disk. A popular cell is now read from the disk twice.

**Status:** in force. The set-up is that of [the cache](popular-chunks.md#the-figures).

## The problem

On full disks nearly every read is a first read, and no benchmark had any. They gave 750 MB/s where cached ones gave 1,240.

## The floor

A C program read 1 GiB in scattered pieces of 256 KiB, on eight threads of a busy VM, twice.

| Way | MB/s | s/GB |
|---|---|---|
| Through the page cache, as we did | 2,506, 2,898 | 0.88, 0.80, and 0.2 more to evict it |
| The same, without `FADV_RANDOM` | 2,561, 2,528 | 1.02, 1.00, and 0.2 |
| `RWF_DONTCACHE` | 1,868, 2,205 | 1.52, 1.48 |
| **Direct, into 16 pages** | 2,553, 2,487 | 0.25, 0.27 |
| Direct, into a huge page, and then copied | 3,335, 3,797 | 0.20, 0.19 |

We had expected `RWF_DONTCACHE` to be the cheap way. The last way is the best, but needs a buffer for each of up to 32 threads, and was not built.
With 32 threads, direct reads into pages gave only 1,900 MB/s on this virtual disk, against about 3,000 through the cache. So it is the next
thing to try where one device is that fast.

## The gain

| First reads, of 4 MiB | Through the page cache: MB/s; s/GB | **Direct** | The bare relay |
|---|---|---|---|
| 32 at once | 1,754, 1,708, 1,788; 3.33 | 2,071, 1,950, 1,909; 2.93 | 2,226, 2,103, 2,776; 2.59 |
| One at a time | 499, 523, 529; 4.03 | 508, 519, 530; 3.73 | 765, 828, 848; 1.80 |

The storage nodes' own part fell from 1.71 to 1.32 s/GB. In one run, a long download alone got 926 MB/s, and the relay 931.

## Choosing which reads

`RWF_NOWAIT` cannot ask whether the cache has a cell, because it starts to bring it in. So a Bloom filter of 128 KiB remembers the last 16 to 32 GiB
that were read. If the page cache is much smaller than that, some reads go through it in vain, as all did before. If it is much larger, some go to the
disk in vain. Spinning disks, small operations and short reads always use the page cache.

Letting the thread that has read a cell also send it, as those that sync do, gained nothing: 2.84 s/GB against 2.58, on three busy cores.

**Topic:** Speed. Bringing a cell into the page cache cost three times as much as reading it.
