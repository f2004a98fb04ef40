# Large S3 bodies are hashed together, beside their sending

A body of over 256 KiB queues copies of its bytes, and a thread hashes all the queues that have any, in
the lanes of its vectors. Up to four bodies get a thread each.

**Status:** decided.

## The problem

An S3 ETag is an MD5, and clients check it. That was 30% of the CPU of a put, and the task that sent a
body also hashed it, so one large put ran at 0.77 of MinIO's.

## What it gains

MB/s, in three rounds, with the servers on six cores of an idle EPYC VM:

| | Hashed in its own task | In lanes | Gain |
|---|---|---|---|
| 32 puts of 4 MiB, a gateway's own front | 775, 702, 836 | 930, 870, 949 | 1.20 |
| ... a separate front | 733, 583, 690 | 797, 777, 809 | 1.16 |
| One put of 256 MiB, a gateway's own front | 281, 265, 290 | 516, 517, 558 | 1.84 |
| ... a separate front | 288, 269, 296 | 453, 492, 472 | 1.64 |

## The library

MB/s on one core of a busy Zen 5, with 16 KiB for each body at a time:

| Bodies | 1 | 2 | 5 | 8 | 12 | 16 | 32 |
|---|---|---|---|---|---|---|---|
| `md-5` 0.11 | 532 | | | | | | |
| `md5-simd` 0.2.0 | 679 | 688 | 666 | 681 | 684 | 686 | 662 |
| **`md5-many` 0.1.0-alpha.4** | 683 | 683 | 159 | 2,190 | 1,639 | 5,024 | 10,810 |

No binding of Intel's ISA-L Crypto was found. So the only library that is fast for bodies which come in
pieces is an alpha. Its version is pinned, and a test compares it with `md-5` for every number of lanes, on
whichever processor runs the test. It is slow unless its vectors are full, so we fill them with a repeat of
the first body.

## The queues

A queue is charged to the front's budget only while it has bytes, so a stalled body holds less than 16 KiB.
With no memory to spare, a body is hashed in its own task, as before.

One put of 256 MiB, with the servers on four cores of a busy machine, in MB/s:

| | Three rounds |
|---|---|
| MinIO | 390, 408, 429 |
| Hashed in its own task | 365, 357, 396 |
| A queue of 512 KiB | 466, 520, 497 |
| **2 MiB** | 493, 541, 540 |
| 8 MiB | 523, 538, 565 |

An upload sends whole stripes, and a queue that is shorter than one runs dry while it waits for credit.

## What is left

Lanes fill only when hashing falls behind. With 32 puts on three cores, the thread mostly found one or two
queues, and spent three times as long in ordinary code as in vectors. So the design caps MD5 at a core for
each 32 bodies, and saves little below about 700 MB/s. Having an idle thread wait 1 ms for more bodies made the
first row worse: 868, 779 and 848.

**Topic:** Clients and the S3 front. MD5 was 30% of a put.
