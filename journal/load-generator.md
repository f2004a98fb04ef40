# The load generator is cheap, and counts time from when an operation was due

`keelhaul bench` makes and checks each object's bytes from a fixed random pad and a mask, so that it
costs little and needs no copy of what it wrote. It starts operations from a thread of their own,
and counts latency from when each should have started. It limits slow downloads' read-ahead, so that
the client library does not close the very streams that are being tested.

**Status:** decided in the first version, and still in force.

## The problem

Every figure that we publish passes through `keelhaul bench`, so its own faults would become ours.
It could mislead in four ways: by costing so much that it is the bottleneck, by starting late, by
counting in the store's favour, or by quietly offering less load than the file says. We met the last
two.

The measurements here come from a 32-core machine that was busy with other work (load average 50 to
180). They compare options, run in turn. They say nothing about Keelhaul's speed.

## Contents: a pad and a mask

Each byte has to be made from any offset, checked with no copy kept, and be incompressible. One
core, 16 KiB at a time, best of five, with no CPU-specific compiler flags:

| Generator | GB/s |
|---|---|
| ChaCha8 | 3.2 |
| SplitMix64 on a counter | 5.7 |
| wyrand on a counter | 7.7 |
| AES-128-CTR (aws-lc) | 7.8 |
| A fixed random pad, XORed with a new 64-bit mask every 4 KiB | 57 |

We expected wyrand to reach 14 GB/s and be enough. At 7.7 it would add a third to the 0.37 s/GB that
the client's end of TLS costs. The pad, as built, makes 53 GB/s and checks 40 GB/s. It has little
entropy in theory, but no byte string repeats: 16 MiB of it grows under zlib -9, xz, bzip2 and zstd
-19 --long.

The mask depends on the seed, the key, the offset and the write's identity, which the object carries
in an attribute. So a reader needs no shared state, even on another machine, and good bytes of
another write, key or offset are wrong.

## Arrivals: a thread of their own

Tokio's timers tick once a millisecond, and latency counts from the intended start, so their
lateness would be charged to the store. Both ways are in commit `b873637`. 960 small gets a second,
five runs each, median (range):

| Arrivals from | late start p50, ms | get p50, ms |
|---|---|---|
| a task for each class of operation, on tokio's timers | 1.04 (1.01 to 1.06) | 2.82 (2.67 to 2.93) |
| one thread that sleeps, with timer slack off | 0.10 (0.08 to 0.11) | 2.01 (1.71 to 2.26) |

Late starts at p99 were 3 to 6 ms both ways: that is the busy machine, and the report shows it.

An arrival that finds no free stream is only counted. Its time is drawn again, from a second copy of
the same seeded sequence, when its turn comes. So a store that hangs costs the generator no memory.

## Two runtimes

A workload has *classes* of operation, and a *paced* class moves its bytes at a set, slow rate. Bulk
and paced classes run on one runtime; connections and small operations on another. With
`farm-peak`'s small and bulk gets and the client held to two cores (same commit, five runs):

| Runtimes | small get p50, ms | p99, ms |
|---|---|---|
| one runtime | 20.7 (16.3 to 30.0) | 140 (87 to 203) |
| two | 15.6 (15.0 to 24.4) | 72 (63 to 151) |

Two won all five pairs at p50 and four at p99, but the ranges overlap. It costs a few lines, so it
stays. It deserves another look on a quiet machine.

## The library closed the stalled streams that were being tested

The first run of `one-connection`, a workload that stalls nearly all of one connection's streams,
peaked at 89 open streams, not 120 or more, and `farm-full` at 131,000. Short of memory, the client
library closes a stalled download and fetches it again later. That is right for an application. For
a benchmark it removes the very load that is being tested, and no error shows it: only
`peak_streams` did.

More memory would not help. `farm-full` has 197,000 slow downloads, and the usual first window of
256 KiB each makes 50 GB. So the library gained `with_read_ahead`, and the generator divides a
quarter of each client's budget among its slow downloads. In `farm-full` that is under a block,
which means that a block is asked for only when the reader wants it. The same two runs then had 128
and 298,331 streams open, the latter in 3.4 GiB. (Both used smaller key sets, and `farm-full` a
lower `--scale` and a longer warm-up the second time. It was starved of CPU and delivered under half
of its paced bytes, so only the count and the memory mean anything.)

## Counting

- **A slow stream's bytes come a whole block at a time.** At 2 KB/s a block falls due every 8 s, and
  streams that start together deliver 3 or 4 blocks in a 30 s window: 82% or 109% of the offered
  load, by luck. Smaller pieces would mean 250,000 wake-ups a second. Instead each body's blocks
  fall due a random part of a block early, which makes the expected bytes exact at every moment.
- **Small uploads looked delivered during an outage.** In a `storm` with 2 s of outage in 10, small
  gets showed 90% and small puts 99.7%. The library takes a small body before it has a connection. A
  body's last piece now counts only when it is answered.
- **An overloaded run showed 4,043 gets a second of 2,400 offered.** We had counted every operation
  that ended after the warm-up, so that long paced ones would count, and that let in the warm-up's
  backlog. Now an operation that began in the warm-up counts only if it is paced, or if it failed.

## Being fair to the peers

In `storm`, our S3 client replaced its dropped sockets while retries dialled their own too. It ran
out of file descriptors, and 1,855 errors were put down to Ceph. Retries now wait for the
replacements.

Then SeaweedFS 4.48 gave wrong answers in `storm`: objects of size 0. We suspected our client, and
`curl` could not reproduce it. The history showed that each empty object named a put whose socket
had closed before its first byte. It takes a TCP FIN, with no TLS goodbye, after the headers of a
PUT that declares a length. A plain Python script then emptied 50 objects of 50; with two bytes of
body sent, none. So wrong answers are expected in its results. It is a real case of what Keelhaul's
second promise rules out: an unfinished upload that becomes an object.

**Topic:** Testing and measuring. Its own faults would become our published figures.
