# A storage node serves each connection on one thread, to keep bytes in one core's cache

A storage node serves each connection from a gateway, or *link*, on one thread, and every thread
reuses the pages that it freed last. Both keep a byte in one core's cache. The gateway stays on one
work-stealing runtime, because a second runtime for bulk made it worse.

**Status:** decided in the first version, and still in force.

## The problem

After [the record layer](tls-records.md), a download's CPU was mostly waiting for memory, and a
small request's mostly waking threads. Both come from work moving between cores. These are the ways
that we tried of keeping it on one core.

**About the figures.** "The EPYC" is an idle 32-core VM. "The Xeon" is half of a 32-core VM whose
other half was busy, so only large differences there mean anything. Runs were of 3 to 5 s, and those
in one row alternated.

## Kept

**A runtime for each thread, in storage nodes.** A link's requests have nothing to share with
another link's, so a link stays on one thread (`5a19897` has both ways, and `6787e5b` removed the
loser). `bulk-get` on the EPYC:

| Figure | Work-stealing | A link on one thread |
|---|---|---|
| all servers, s/GB | 4.06, 3.98, 4.23 | 3.72, 3.35, 3.72 |
| MB/s | 3,247, 3,195, 2,962 | 3,160, 3,090, 2,975 |

We expected small requests to wait longer, as they had with fewer *gateway* threads. They did not:
on the Xeon one storage thread in place of four took `small-get` from 164 to 135 us, and its p99
from 3.9 to 3.4 ms. The price is that one gateway gets at most one core's worth of bulk from each
node, about 1.1 GB/s. A node still uses all its cores for many gateways.

**Spare pages by thread.** A thread reuses the last 64 pages that it freed. `bulk-get` on the EPYC
went from 3,160, 3,090 and 2,975 MB/s to 3,399, 3,451 and 3,442, and from 3.72, 3.35 and 3.72 s/GB
to 3.50, 3.50 and 3.55.

**A download's window of 4 MiB.** One stream alone, on the EPYC: 798, 766 and 711 MB/s, where an
earlier set of runs had 495, 614 and 552 MB/s with 2 MiB. Only the client's credit grew; letting the
gateway read further ahead too gained nothing (772, 757, 798 MB/s). A download that stalls at full
speed now leaves up to 4 MiB in its client, until that needs the memory.

**Checking only the streams whose credit is being taken back.** The answer to a ping is when the
receiver checks that such credit has come back. Each answer walked all of its connection's streams,
which was 4.6% of a gateway in `farm-full`, in bursts, since the timers of connections that were
dialled together fire together. It now walks only the streams concerned, and each connection's timer
has an offset of its own. The effect on p99 was not measured apart.

## Dropped

**A second runtime for bulk in the gateway** (`25a25c8`, removed in `9e9b898`). It had [worked in
storage nodes](bulk-threads.md), so we were sure of it. A request moved there once it proved large,
and bulk links ran there. With cores to spare nothing showed above the noise. With too few, which is
what it was for:

| The Xeon, 5 or 6 cores for all servers | One runtime | Two |
|---|---|---|
| `farm-peak`: small get p50; p99, ms | 17, 26; 47, 60 | 18, 15; 161, 81 |
| the same, small put p99, ms | 311, 76 | 179, 136 |
| the same, MB/s | 1,226, 1,065 | 867, 770 |
| `farm-mix` at scale 3: small get p50; p99, ms | 19; 47 | 10, 11; 60, 116 |
| the same, MB/s | 889 | 742, 627 |

The median improves, and the rest gets worse. A client's connection carries both kinds, so the task
that owns its socket still encrypts bulk among the small requests, and now every batch crosses
between runtimes as well.

**A runtime for each core in the gateway,** [again](gateway-threads.md), with four one-thread
gateways standing in: `bulk-get` cost 2.11 and 2.21 s/GB against 2.21 and 2.22. What the gateway
saves, the storage nodes spend on four times the links.

**Yielding without waking a neighbour.** A socket's task that has more to do wakes itself, and tokio
then wakes another worker too. Deferring it instead cost more: 2.22 and 2.24 s/GB against 2.11 and
2.03, and a tenth of the throughput.

**Batches of 512 KiB:** no gain. **Compiling each crate as one unit:** 3% on `small-get`, none on
`bulk-get`, for a build of 240 s in place of 90. Full link-time optimisation gave 5 to 9% for a
build of 360 s, before the pages were kept by thread. Neither is the default, since a first
`make demo` waits for that build.

**Reading each MiB of a chunk from another copy.** One stream alone went from 770 to 990 MB/s on the
EPYC, as it is otherwise held by one storage thread. But every download would then depend on three
disks, and one slow disk would reach three times as many streams. It is the next thing to try for a
lone stream.

**Topic:** Speed. A second runtime for bulk made the gateway worse.
