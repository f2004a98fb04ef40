# HTTPS uses our own TLS records, and encrypts blocks out of their pages

The S3 front's HTTPS runs on [the record layer of the native port](tls-records.md), and a download's blocks reach it with no
copy. Popular gets of 4 MiB are about 1.5 times as fast, and a stalled download costs a quarter less.

**Status:** in force. `tls_records = "rustls"` applies to HTTPS too, and TLS 1.2, which the front has taken since these figures, always has rustls's records.
An answer gives hyper no more while a write waits, so a stalled download holds one write and not two. Puts gained nothing, and [small gets](#small-gets) are still slower than at `ef32bf44`.

## What it gains

MB/s for 32 streams of 4 MiB objects, through a gateway's own front. The servers had six cores of an idle EPYC VM and the client eight, with
the data in memory. The rounds alternated, each for 2 s on a new cluster. The peers were not run.

| | Popular gets | Gets with no cache | Puts |
|---|---|---|---|
| tokio-rustls, and blocks copied | 3,282, 2,544, 2,477 | 1,222, 1,297, 1,451 | 982, 975, 881 |
| Only no copy | 3,165, 2,891, 2,852 | | |
| Only our records | 3,737, 4,119, 3,341 | | |
| **Both** | 4,017, 4,061, 3,809 | 1,534, 1,704, 1,410 | 933, 975, 866 |
| Both, over the first row | 1.58 | 1.18 | 0.96 |

[An earlier run](s3-in-a-gateway.md#copies-and-buffers) gave 1.46 for popular gets. Most of that is the records. Leaving out the copy adds 7 to 14% to the median,
but its ranges overlap, as do those of gets with no cache. On three cores of a busy machine, both together saved only 8% of the CPU.

With 600 stalled clients, a download holds 131 KiB of a front and its sockets, where it held 174. An upload holds 204, where it held 216.

When it landed, one run on twelve cores of a busy machine gave 3,701 MB/s against 3,467 for 32 gets of 800 MiB of objects, and 1,066 against 1,059 for one get of 256 MiB.
The stalled clients' memory was not measured again.

## Is it safe for strangers?

This was first left out, because it puts our record layer before anyone with an address. But the native port does that already, since a token comes after
the handshake. What is new is that a front is more often on the internet, and that its clients are not ours:

| An ordinary client may | What happens |
|---|---|
| Offer TLS 1.2, or want tickets | As before: the front had only TLS 1.3, and sent no tickets. The handshake is still rustls's. |
| Choose any of three ciphers, need a second hello, pad, send short records, update keys | All worked already. `test_https.py` does each with OpenSSL, on both layers. |
| Send `close_notify`, and wait for its answer | **Mended.** Both layers had refused to write after it. |
| Send `user_canceled` before that, as Java does | **Mended.** It was taken for a fatal alert. |
| Close with no alert | An error, as with rustls. The prototype took it for a clean end. |
| Send a damaged record | It gets its alert. The prototype sent none. |
| Alternate one-byte records with key updates | Each record counts against its task's turn. The prototype had no such limit. |
| Ask for a new key in the middle of a download | See below. |

Java asks after 2^37 bytes under one key, and again with each record until the key comes. hyper reads nothing while it answers, so the requests
pile up. With Java's limit lowered to 2^19, a download failed on tokio-rustls and on our layer alike. We replaced a key after 2^23 full records, which is just
Java's limit, and now do so after three quarters of that. And each record that we send earns the peer one more record with no data, so a Java whose limit
has been lowered is served too, unless its requests fill the socket within one download. rustls's layer keeps its own limit of 32.

The stream has no `unsafe` and makes no nonce. The `tls` fuzz target echoes forged records through it, and passed 112,000 inputs in 40 s.
Unlike the records, it has had no second reader.

## Where the time goes

The servers' CPU in the runs above, in s/GB:

| | Gateway and front | Storage | Catalog |
|---|---|---|---|
| Popular gets | 1.41 | 0.01 | 0.04 |
| Gets with no cache | 2.28 | 1.50 | 0.07 |
| Puts | 3.79 | 2.20 | 0.18 |

**Gets with no cache** were 1.06 times MinIO's, so should now be about 1.25, against a target of 1.6. Three fifths of their cost is fetching the block from
storage, [as for a native get](bulk-cpu.md). The target needs 0.85 s/GB less.

**Puts** stay at about 1.1 times MinIO's, against 1.5, which needs 1.6 s/GB less. With no MD5 at all they ran at 1,110, 1,161 and 959 MB/s, so MD5 is 0.8 s/GB, and
no way of hashing can reach the target. Before this change, the gateway's process spent 12% in AES, 11% in MD5, 10% in waking threads, 8% in CRCs and 4% in copies.

## What lost

[The patch](patches/https-switches.patch) has a switch for each. "Busy" is three cores of a busy machine.

| Change | Without | With |
|---|---|---|
| MD5 waits up to 20 ms for 8 bodies, with queues of 1 MiB: puts, MB/s | 933, 975, 866 | 1,054, 1,019, 834 |
| ... busy, the median of seven | 422 | 456 |
| ... for 12 bodies, with queues of 512 KiB | 422 | 405 |
| A block's CRC-64 is made before its CRC-32C: popular gets | 4,017, 4,061, 3,809 | 4,311, 3,952, 3,733 |
| Each line of a block is touched first: busy, the median of four | 2,414 | 2,312 |
| AES-128 in place of the client's choice: the same | 2,414 | 2,531 |

The first may be worth 8%, and deserves longer runs. CRC-32C was 26% of a popular get, as the first to read a block that has left the cache, so we tried
to fetch it sooner. The other order of the CRCs won four busy rounds of four, and then lost five of seven.

## Small gets

128 gets of 4 KiB through a separate front, with no cache, in four rounds on the idle VM:

| Cluster | Front | Thousands a second | Front, us a get | Gateway | Storage |
|---|---|---|---|---|---|
| `ef32bf44` | `ef32bf44` | 17.1, 18.8, 19.1, 21.9 | 118 | 81 | 85 |
| `ef32bf44` | This one | 17.5, 19.8, 20.7, 19.4 | 127 | 72 | 78 |
| This one | On tokio-rustls | 14.3, 16.1, 16.2, 16.7 | 142 | 96 | 100 |
| **This one** | **This one** | 14.8, 17.0, 16.5, 17.2 | 135 | 93 | 97 |
| This one | One pass through `s3s` | 16.2, 18.5, 17.8, 16.9 | 127 | 91 | 96 |

The loss was 15%, and is 11%. We had blamed [the second pass](two-passes-through-s3s.md), but that is about 7 us, and today's front is no slower on the old
cluster. The loss is in gateways and storage nodes. Their profiles have no new function. On the busy machine the gateway made half as many writes and
context switches again for each get, so its batches are smaller. `407dd680` already had about half of the loss. Which commits cause it is not known.

**Topic:** Clients and the S3 front. Two copies fewer for each byte of a download.
