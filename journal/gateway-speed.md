# The gateway: wake-ups, threads and overload

The gateway runs on one work-stealing runtime with threads to spare, because waking threads costs it
more than TLS does, and a thread that is always busy delays small requests. Small requests have a
part of the memory that bulk cannot take, and a bulk read waits in a queue for its storage node
before it takes any memory.

Later changes: [bursts](bursts.md) replaced the gathering of eight blocks,
[one fair queue](one-fair-queue.md) replaced the queues here, and tasks now
[run on the thread that woke them](short-path.md).

## The problem

At the baseline (`eff39bb`), `farm-mix` cost 27 CPU-seconds a gigabyte, of which TLS was a small part.
With too little CPU it did not slow down but collapsed: small operations took seconds,
and fewer bytes were delivered than under a lighter load.

**About the figures.** "The large machine" is an idle 32-core VM, and "the small one" an 8-core VM
that also ran the clients. Runs were cut to 5 to 10 s, and are single unless several are given. The
same run can differ by a third from one minute to the next, so only large differences mean much.

## Most of the cost is waking up

The same `bulk-get` cost 5.1 s/GB on the large machine and 2.0 on the small one, whose cores never
went idle. In a profile of the gateway under `farm-mix`, encryption was 5%. We had planned to save two
copies by running TLS's record layer ourselves. That would have been a security risk for a part of
the 6% that copying took, so it was not built. ([Later it was](tls-records.md): this was the wrong profile to judge by.)

A slow upload sends a block three times a second, and each became a request to three nodes: 20,000
appends a second. So the client library now **gathers** up to eight blocks, for up to 1.2 s, and the
gateway sees about 5,700. It is done in the client because that also saves the gateway's own wake-up,
and costs the gateway no memory. The Go client has since been given the same. ([Bursts](bursts.md) have replaced this.)

The first version released gathered blocks on the connection's 250 ms timer. Connections that were
dialled together tick together, so the whole farm's uploads left in four bursts a second, and small
gets had a p99 of 8.7 ms over a median of 1.4. Now a stream decides as each block arrives, and the
timer only catches those that have stopped: 3.0 over 1.3 (a later build, with storage changes too).

## Work-stealing, or a runtime for each core

Four gateways of one thread each stood in for a runtime on each core. The large machine, at `39c6f3d`:

| Gateway threads, storage threads | `farm-peak` get p99, ms | `farm-peak` s/GB | `bulk-get` s/GB | `small-get` us |
|---|---|---|---|---|
| **8, 4** | 5.1 | 7.3 | 3.9 | 172 |
| 4, 2 | 21 | 6.9 | 3.2 | 150 |
| 4, 1 | 16 | 6.5 | 2.8 | 127 |
| 3, 2 | 37 | 6.5 | 3.1 | 136 |
| 4 x 1, 1 | 38 | 6.2 | 2.8 | 168 |

Fewer threads are cheaper, by up to a quarter, and a runtime for each core is no cheaper than four
that steal. But a thread that is nearly always busy makes every hop of a small request wait, and that
p99 comes first. We kept work-stealing with threads to spare; `node.threads` trades it back. ([Slices](short-path.md) now keep those threads asleep until they are needed.)

## Overload

Each of these was found by running `farm-mix` at two to four times its bytes on the small machine.

1. **Bulk that is backed up fills all the memory that it may.** A thumbnail then waited in one queue
   with thousands of streams, for one page at a time. Requests of 256 KiB or less now have a
   twentieth of the budget that bulk cannot take. Uploads of unknown size also counted as small for
   their first 256 KiB, which put a quarter of the slow bytes on the storage connection for small
   requests. With both changed, and gathering, one gateway thread at twice the load gave a small get
   p99 of 0.2 to 0.3 s. Before, it gave 7.7 s at the normal load.
2. **Appends took every slot on a bulk link** when the disk was behind, so reads that the cache could
   have served waited for it. Writes may now have a quarter of the slots.
3. **Reads took their memory and then queued.** Thousands of them did, so shares shrank and each byte
   cost more. A bulk read now waits for a permit for its node first, holding nothing:

| `farm-mix`, scale 4 | Before | With permits (**kept**) |
|---|---|---|
| MB/s | 787, 702, 769 | 1,262, 985, 792, 1,026 |
| CPU, s/GB | 7.7, 9.1, 8.2 | 4.5, 6.1, 7.8, 5.9 |
| small get p99, ms | 93, 132, 92 | 51, 95, 113, 128 |
| small put p99, ms | 217, 233, 134 | 545, 958, 238, 287 |
| at scale 2: least class delivered | 94.3% | 99.5% |
| at scale 2: small get and put p99, ms | 93, 285 | 44, 77 |

Deep in overload, small puts got worse. We guessed that they were now waiting for the *storage
nodes'* memory, and kept a part of that for small requests too. In three more runs their p99 was 213
to 236 ms, beside 238 and 287 without, so the guess is unproved. The permits are kept for the last
two rows, which are where a farm would run.

## One stream alone

One download runs at 400 to 1,000 MB/s, depending on the machine. We guessed that a 2 MiB window of
1 MiB reads was too coarse a pipeline, and tried 2 and 4 MiB with reads of 256 KiB to 1 MiB. Two runs
of each ranged from 620 to 1,330 MB/s in no steady order, so nothing was changed. Over a 20 ms,
1 Gbit/s relay, one stream fills 99.7% of the link up and 99.8% down (`bench drill far`).
