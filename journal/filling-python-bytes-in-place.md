# Python's `bytes` are allocated once, and filled without the GIL

A large `get` makes its result at its full size, and the runtime's threads copy verified blocks
straight into it. A small one is a single native call. fsspec reads a file as one download, and makes
its calls on one path on the caller's thread.

**Status:** in force. It replaces the speeds of [the first entry](python.md).

## The problem

`get` had 0.3 of Rust's speed. Under the GIL, each piece was cleared, filled, and copied again into a
growing `BytesIO`. A small get gave up and took the GIL three times. fsspec made a request for each
block with none in flight between them, and sent every call to its own thread and back.

## The measurements

The method is that of [downloads in ranges](downloads-in-ranges.md). Each cell has all three rounds.
Rust gathers a get in memory too, and compares the blocks of a read where they arrive.

| | Before | After | Rust |
|---|---|---|---|
| 4 MiB `get` x32, MB/s | 804, 831, 774 | 2,945, 2,614, 2,757 | 3,285, 2,923, 2,756 |
| ... asyncio | 905, 858, 929 | 2,939, 2,765, 2,581 | |
| 1 GiB `get` | 704, 793, 726 | 1,337, 2,119, 1,998 | 722, 709, 698 |
| 256 MiB x8, asyncio's `read` | 1,571, 1,690, 1,763 | 2,576, 2,477, 2,463 | 2,697, 2,893, 2,725 |
| ... fsspec's `open` | 854, 820, 913 | 2,637, 2,649, 3,010 | |
| ... `reader` | | 1,689, 1,667, 1,696 | |
| 1 GiB alone, fsspec's `open` | | 796, 976, 844 | |
| ... `reader` | | 879, 1,075, 976 | |
| 4 KiB `get` x128, thousands a second | 8.6, 8.1, 9.4 | 15.7, 16.0, 17.7 | 57, 58, 62 |
| ... asyncio | 24.2, 18.7, 20.4 | 39.1, 27.7, 29.3 | |
| ... fsspec | 4.0, 4.1, 4.6 | 11.2, 10.9, 11.2 | |
| 4 KiB put x128, fsspec | 4.8, 3.8, 4.5 | 8.9, 8.5, 9.4 | 16.6, 15.3, 14.2 |
| ... blocking, unchanged | | 12.6, 11.7, 12.0 | |
| ... asyncio, unchanged | | 16.4, 13.9, 15.3 | |
| 64 KiB put x128, blocking, unchanged | | 4.5, 4.5, 4.8 | 4.2, 4.0, 4.2 |

## Each change

- **Filling in place** is nearly all of the gain at 4 MiB: with no huge pages, 2,806, 2,878 and 2,759, and with
  asyncio 2,618, 2,417 and 2,418. It needs `unsafe`, since PyO3's constructors hold the GIL.
- **Huge pages** took 1 GiB from 1,645, 1,387 and 1,368 to the figures above: a loss in one round of three.
  The step from 726 to 1,387 is filling in place and ranges together.
- **fsspec on the caller's thread** at first gave only 0.43 of Python's small gets, in one run on a busy
  machine. Splitting a path went through `_strip_protocol`, which walks the stack. Without that it gives 0.68.
  The same coroutines run with blocking waits, so no method is written twice. A subclass keeps fsspec's thread.
- **An open file is not simply a `reader`.** That holds a slot, and a program may keep thousands of files open.
  So only 32 keep a download between reads, and a read after a seek asks for just its range.
- **The blocking `reader`** was then the slowest way to read, and its large reads now fill in place too. The table is from
  before that. On five busy cores shared with the servers, eight readers went from 1,271, 1,297 and 1,333 MB/s to
  1,604, 1,618 and 1,711, and one alone did not change. It still copies once under the GIL.

We had taken blocking puts for a gap, at 0.36 of Rust's. That compared 32 threads with 128 tasks.
Rust's own `Download::bytes` is now the slow way to get 1 GiB: it is one stream, into a growing buffer.

**Topic:** Speed. Every download had taken turns at three copies.
