# A gateway can serve S3 itself

The front can run in a gateway's process. It stays a client with a token, on threads and in memory of
its own, but its connections to that gateway are queues that share the blocks' memory.

**Status:** decided, and off unless a gateway is given an `s3_port`, since it puts the parsers of
strangers' HTTP beside a node's key.

## The problem

Each process that a byte crosses costs about a second a GB: two passes of AES, and five copies. Through a
front, gets of 4 MiB ran at 0.62 of SeaweedFS's, and no size of buffer changed that.

## What it gains

MB/s over HTTPS, in three alternating rounds, with the servers on six cores of an idle EPYC VM. The figures
beside the peers are in [the benchmarks](../docs/benchmarks.md).

| | `ef32bf44` | A separate front | In the gateway | Its own gain |
|---|---|---|---|---|
| Popular gets of 4 MiB | | 1,892, 1,512, 1,833 | 3,059, 2,428, 3,017 | 1.65 |
| Other gets | 1,176, 1,066, 1,004 | 1,104, 1,142, 1,199 | 1,448, 1,468, 1,550 | 1.29 |
| Puts | 691, 629, 681 | 797, 777, 809 | 930, 870, 949 | 1.17 |
| One put of 256 MiB | 255, 255, 259 | 453, 492, 472 | 516, 517, 558 | 1.10 |
| Gets of 4 KiB, thousands a second | 21.7, 19.4, 20.2 | 16.6, 15.8, 18.0 | 19.2, 21.2, 19.3 | 1.16 |
| A small get's p99 beside the puts, ms | 43, 57, 51 | | 24, 31, 25 | |

Small gets through a separate front, with no cache, are 18% slower than at `ef32bf44`. Much else has changed
between the two, and the cause has not been looked for.

Single runs on three cores of a busy machine had promised more: 2.2 times SeaweedFS for popular gets, and
1.7 and 1.2 to 1.55 times MinIO for other gets and for puts.

## Where to join the two

| Option | |
|---|---|
| The front calls the gateway's functions | Not built. Tokens, revocation, quotas, fair queues, retries and every rule about stalls hang on connections and streams, so each would need a second form. |
| A socket on loopback, with one byte standing for each block | The first prototype. It keeps TLS and two system calls for each batch, and finds its peer by port numbers. |
| **A second carrier under the same driver** | Chosen. Both ends run the whole protocol, so nothing above `crates/mux` knows. |

A block's memory and its charge are separate. The receiver covers the same memory with a page that its
credit had set aside, and the sender's page is freed as if it had been encrypted. Passing the `Block`
itself would have let a stalled HTTP client keep the gateway's pages.

## Memory

The front's part is taken out of `node.memory` before the gateway's budget is made. Charging it to that
budget instead would have left a gateway 17% of its memory for windows, since the ceilings are
percentages of the whole. The price of a fixed part is that neither side can use what the other leaves
idle.

Counting what a connection can hold found one thing unbounded, in separate fronts too: a list's answer
has up to megabytes of XML, and its client need never read it. Such answers are now charged.

## Threads

Servers on three cores of a busy machine; the median of three rounds. One native client gets 4 KiB
objects one after another, beside 512 HTTPS connections that do the same.

| The front is | Native gets a second | p99, ms |
|---|---|---|
| A process of its own (`ef32bf44`) | 118 | 33 |
| In the gateway's runtime | 114 | 21 |
| **In a runtime of its own** | 640 | 7.6 |
| The same, with batch threads | 620 | 8.8 |

One runtime was about 8% faster for popular gets, and no faster for puts. Batch threads, which help
storage nodes, helped nothing here: beside bulk puts, a small S3 get's p99 was 69 ms with them and 54
without.

## Copies and buffers

On the same three cores, in three rounds. The servers' CPU in s/GB, for objects of 4 MiB:

| | Popular gets | Puts |
|---|---|---|
| Our own TLS records for HTTPS, and blocks given to hyper with no copy | 0.87 | 5.32 |
| ... but with rustls's records | 0.83 | 5.29 |
| ... but with blocks copied | 0.87 | |
| ... with buffers of 128 KiB, not 64 | 0.89 | 5.36 |
| ... with 64 KiB unsent in the kernel, not 16 | 0.91 | |

On those figures, the first row's two changes were committed and removed again. **That was a wrong
conclusion.** The rounds differed by up to 25%, and the two were never taken away together. On six cores of the
idle VM, in MB/s:

| | Popular gets | Puts |
|---|---|---|
| rustls's records, and blocks copied | 2,887, 2,930, 3,313 | 849, 954, 987 |
| ... with batch threads | 3,084, 3,085, 3,295 | 1,008, 889, 1,022 |
| ... in the gateway's runtime | 3,078, 3,371, 3,435 | 957, 938, 953 |
| ... with cubic, and 256 KiB unsent | 3,013, 3,128, 3,019 | |
| **Our own records, and no copy** | 4,306, 3,975, 4,288 | 978, 992, 1,022 |
| ... with 256 KiB in buffers and unsent | 4,007, 4,701, 3,748 | |

Together the two make popular gets 1.46 times as fast, which would pass their target. Their shares of that
were not measured. The price is that strangers' HTTPS meets our record layer, and not a library's. They [landed later](https-records.md).

**Topic:** Clients and the S3 front. One hop of TLS fewer for each byte.
