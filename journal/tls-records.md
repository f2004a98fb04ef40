# Our own code frames TLS records, and rustls does the handshake

rustls does the TLS handshake and derives the keys, and our own code frames and encrypts the records
that follow. That saves three of the four copies of each block in a gateway, and about a sixth of a
download's CPU. A config can choose rustls's own record layer instead.

**Status:** decided in the first version, and still in force. The choice of rustls's record layer,
in the last section, was added in the second version.

## The problem

`bulk-get` cost 1.9 times what the benchmarks then called the limit, which was the cost of its TLS
and disk work alone. That was more than SeaweedFS, whose servers encrypt or decrypt each byte of a
download once, where ours do so three times.

## How we knew

[An earlier look](gateway-threads.md#most-of-the-cost-is-waking-up) had put copying at 6% and turned
this idea down. That was a profile of `farm-mix`, where waking threads hides everything else. In
`bulk-get`, `memmove` was 20% of the gateway, more than encrypting and decrypting together, and
rustls's own bookkeeping was spread over much of the rest. A block was copied four times in user
space: into rustls's buffer, into a vector of plaintext, into its page, and into a new record on the
way out.

## The options

| Option | Copies in a gateway | Remark |
|---|---|---|
| tokio-rustls, as it was | 4 | |
| rustls's unbuffered API | 4 | By reading 0.23: it saves the first copy, still returns plaintext in a vector, and adds one on the way out. |
| Kernel TLS | 0 or 1 | The kernels that we have were built without it, so it could not be tested, and a fallback would be needed anyway. |
| **rustls for the handshake and keys, our own framing** | 1 | rustls has an interface for this, meant for kernel TLS. |
| The same, decrypting straight into the page | 0 | Not built. A record's plaintext is a byte longer than a block, so pages would be an awkward size, and it would help only with peers that cut records as we do. |

A block now gets a record to itself, and is encrypted out of its page into memory that all of a
thread's connections share. Frame headers and short blocks are gathered into records between them.
That costs 22 more bytes a block. Any TLS 1.3 peer can read it, and may cut its own records
anywhere.

## What it gained

`bulk-get`, alternately, on 16 cores of a Xeon whose other 16 were busy:

| Figure | rustls | Own framing |
|---|---|---|
| CPU, s/GB | 2.62, 2.51, 2.35 | 2.08, 2.03, 2.07 |
| MB/s | 3,647, 3,698, 4,000 | 4,670, 4,650, 4,580 |

The client's CPU for each byte fell by a quarter too. An idle connection now holds no TLS buffers at
all.

The transport's own benchmark, on the Xeon at `88283d1`, as the median and range of three rounds:

| Stack | GB/s | CPU at both ends, s/GB |
|---|---|---|
| Bare TLS, by tokio-rustls | 2.62 (1.86 to 3.13) | 0.74 (0.63 to 1.01) |
| Keelhaul, 128 streams, in blocks | 3.70 (2.68 to 3.72) | 0.53 (0.53 to 0.68) |
| The same, through `AsyncRead` and `AsyncWrite` | 2.71 (2.51 to 2.91) | 0.69 (0.66 to 0.73) |

The last row had cost 1.3 times as much as bare TLS. A 2 KB request on a full link still has a p99
of 2.8 ms. It follows that "the limit" in [the benchmarks](runs/first-version.md), which is built
from the first row, is no longer a floor: TLS alone can be had for less. [A bare
relay](bare-relay.md) has replaced it.

**A wrong guess:** that encrypting out of place would remove the cost of the copy. In a storage node
it only moved it: copying and encrypting were 8.8% and 7.6% before, and 1% and 15% after. The time
was never the copy's. It is the wait for a page that has left the cache, and whoever touches the
page first pays it. The gain is on the receiving side.

## What it risks

This is 200 lines of security code that a library used to answer for. It has no cryptography, no
certificates and no key schedule, but a mistake in a nonce or a bound would be serious. So:

- One function makes nonces, and its counter cannot wrap. A key is replaced after 2^23 records, well
  short of AES-GCM's limit.
- It is tested against unmodified rustls with all three ciphers, key updates both ways, tickets and
  32-byte records, and against Go's TLS by the Go client's tests.
- Unit tests flip every bit of a record, replay and reorder records, and send what the standard
  forbids. A fuzz target plays a peer that has the keys.

A record that is refused is answered with the alert that the standard names. The S3 front [uses these records too](https-records.md).

## What a second reader found

Someone who wrote none of it read it against RFC 8446 and against rustls's source. They found no way
to repeat a nonce, to get an unauthenticated byte decoded, or to see another connection's bytes in a
thread's buffer, and no lost wake-up. What had gone missing was rustls's defence against a peer that
keeps the rules of encryption and wastes our time. Anyone can be such a peer, since a client shows
its token only after the handshake.

| Found | Now |
|---|---|
| Key updates and empty records had no limit, and the limits on frames never saw them. One read could hold 10,000 updates, each with a key to derive. | More than 32 in a row end the connection. |
| A connection reads only a quota before it lets other tasks run. That quota counted bytes and frames, so a frame in one-byte records, with an update after each, would still have been done in one go. | It counts records too. |
| The wait for the client's first frame read on without yielding, in the one task that runs all handshakes, until tokio's own budget ran out. | It yields after each quota. |
| A server passed over a session ticket, which only a client may be sent. | It is refused. |

Two things are bounded but outside the budget: what is left of a read after a flood (272 KiB a
connection), and each thread's spare pages (1 MiB).

## rustls's record layer as a choice

Whoever would rather not trust this code can now set `tls_records = "rustls"` on a node or a client.
The handshake is the same. The rustls connection is then kept, in place of being asked for its keys,
and is handed one record at a time. `make test` runs the transport's tests with each layer, and a
cluster on rustls's with clients of both kinds.

Cachegrind counted what each costs on the transport's benchmark with 128 streams, for each block of
16 KiB and for both ends together. These are the ranges of three runs. The cipher's 75,000
instructions are the same for both.

| Record layer | Instructions in Rust code | In the allocator | Bytes copied |
|---|---|---|---|
| Our framing, before it moved to `crates/tls` | 7,800 to 8,900 | 1,000 to 1,200 | about 1.2 blocks |
| Our framing, now | 8,100 to 8,400 | 1,000 to 1,100 | about 1.2 blocks |
| rustls's | 11,100 to 11,600 | 2,200 to 2,400 | about 6 blocks |

The copies are worked out from the count for `memcpy`, which under cachegrind is about one for each
byte of a long copy. Two of rustls's five extra copies are our own doing: it is shown each record in
a buffer of its own, and its plaintext is copied back to where the record was, so that the socket's
code is the same for both layers. The benchmark's `KeelhaulRustls` row gives the cost in CPU time.

**Topic:** Speed. It saves three copies of four, and a sixth of a download's CPU.
