# Keelhaul has its own protocol, and not HTTP/2 or QUIC

Keelhaul has a protocol of its own, on TCP and TLS. Neither HTTP/2 nor QUIC lets a receiver take
back a stream's credit, which is its permission to send. With either, streams that stop must freeze
their connection or hold memory without a useful bound.

**Status:** decided in the first version, and still in force.

## The problem

A gateway carries 7,680 streams on 60 connections in 1 GiB, and most of the streams are slow or
stopped. A protocol of our own means a client in every language, so the standard ones had to fail
first.

## What they do with a stream that stops

These figures come from a trial that was made before the project began, and is not in this
repository. h2 is Rust's HTTP/2 library, and quinn its QUIC library. Sixty-four streams ran fast and
then stopped being read, and sixteen healthy ones shared their connection.

| Stack | Healthy streams | The receiver grew by |
|---|---|---|
| h2, with a 16 MiB connection window | frozen | |
| Go's HTTP/2 server, uploads | frozen | |
| h2, with a 1 GiB connection window | fine | 263 MiB |
| grpc-go | fine | 1,089 MiB |

That is not for want of tuning. HTTP/2's connection window is a second limit, which the streams
compete for. Make it smaller than the sum of their windows, and stalled streams use it up. Make it
larger, and it bounds nothing. The way out is to give each stream only as much as there is memory
for, and to take back what is not used, and HTTP/2 can do neither well:

- Every stream starts with the same window, before the receiver has seen it. At the default 64 KiB
  our 7,680 streams are owed 480 MiB. At zero, every small upload takes a second round trip.
- A window can be lowered only for all streams at once, and the connection's never.
- Windows are in bytes, and memory is not. One-byte frames cost h2 209 times as much memory as
  credit.
- A cancelled stream's slot is free at once, while its work goes on. That is the attack known as
  Rapid Reset.

We could have built our policy inside an HTTP/2 library and added extension frames. But the peer
would then need our extensions too, and no stock client would get the benefit.

QUIC has the same two windows, and cannot take credit back either. It does avoid the stall after a
lost packet, which we cannot. But quinn cost 1.0 CPU-seconds a gigabyte at each end where TLS over
TCP cost 0.29, and the servers handle seven such ends for a replicated upload: one from the client,
and both ends of three connections to storage. Inside a data centre, we would rather have the CPU.

## What it gained

`cargo bench -p keelhaul-mux`, at commit 065655a, on an otherwise idle 32-core AMD EPYC virtual
machine. Each end is one thread. All three runs are shown, and all stacks use CUBIC.

**A small download beside 127 large ones,** on a link shaped to 1 Gbit/s with 1 ms of queue. h2 has
its best settings for this: 16 KiB frames, a short kernel queue, and a connection window that never
binds. Both fill the link.

| Size of the small download | p99 with h2, ms | p99 with Keelhaul, ms |
|---|---|---|
| 2 KB | 37, 37, 37 | 3.0, 3.0, 3.0 |
| 96 KiB | 125, 125, 125 | 3.7, 3.8, 3.6 |

This gain is the scheduler's, not the protocol's: an HTTP/2 library could put new streams first too.

**CPU seconds for each gigabyte,** both ends together, over loopback:

| Stack | Streams | CPU, s/GB |
|---|---|---|
| tokio and rustls alone | 1 | 1.56, 1.60, 1.52 |
| h2, 256 KiB frames | 1 | 2.00, 2.01, 1.79 |
| h2, 256 KiB frames | 128 | 1.80, 1.27, 1.70 |
| h2, 16 KiB frames | 128 | 1.86, 1.95, 1.90 |
| Keelhaul | 1 | 1.00, 1.01, 1.09 |
| Keelhaul | 128 | 1.15, 1.23, 1.41 |
| Keelhaul through `AsyncRead` and `AsyncWrite` | 128 | 1.47, 1.37, 1.65 |

Keelhaul is not really cheaper than TLS. On this machine the bare receiver is unusually expensive
(0.9 to 1.1 s/GB, against 0.3 on a Xeon). Our guess is that it reads from a long kernel queue whose
bytes have left the cache, where a window keeps ours short. The fair claim is that sharing costs
little.

**Stalls.** Beside 127 streams that ran fast and stopped, the last kept 93% to 106% of its speed
(twelve runs: uploads and downloads, stopped by the reader and by the writer). With 7,680 streams
all stalled, the server's resident and socket memory, 6 MiB when idle, peaked at 190 MiB under a
256 MiB budget and at 30 MiB under 32 MiB.

## Again, on a Xeon

The EPYC's figures favoured us, so the benchmark was repeated at `bbd5e2a` on a 32-core Xeon, with a
cluster busy on its other cores. CPU seconds a gigabyte, both ends, as the median and range of three
runs:

| Stack | Streams | CPU, s/GB |
|---|---|---|
| tokio and rustls alone | 1 | 0.73 (0.62 to 0.95) |
| h2, 256 KiB frames | 128 | 0.73 (0.72 to 0.76) |
| Keelhaul | 1 | 0.71 (0.61 to 0.76) |
| Keelhaul | 128 | 0.73 (0.65 to 0.73) |
| Keelhaul through `AsyncRead` and `AsyncWrite` | 128 | 0.95 (0.78 to 1.21) |

Passing whole blocks costs what bare TLS does. `AsyncRead` and `AsyncWrite`, which copy them, cost
1.3 times that, which misses the aim of 1.2; the gateway and the storage nodes do not use it. In one
run each, the p99 of 2 KB was 2.9 ms against h2's 37, the last stream kept 98% to 103% of its speed,
and memory peaked at 197 MiB of 256 and at 28 MiB of 32.

With [our own framing of TLS records](tls-records.md), both ways of using a stream now cost less
than bare rustls.

**Topic:** Sharing connections and memory. Neither lets a receiver take credit back, so a stalled stream either freezes its connection or holds memory.
