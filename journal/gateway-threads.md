# The gateway has one work-stealing runtime, with threads to spare

The gateway runs on one tokio runtime, in which an idle thread takes tasks from a busy one, and it
has more threads than it needs on average. Fewer threads, or a runtime for each core, would save up
to a quarter of its CPU. But a thread that is always busy delays small requests, and their wait
comes first.

**Status:** decided in the first version, and still in force. Tasks now also [run on the thread that
woke them](tasks-run-where-woken.md), which keeps the spare threads asleep until they are needed.

## The problem

At the baseline (`eff39bb`), `farm-mix` cost 27 CPU-seconds a gigabyte, of which TLS was a small
part. With too little CPU it did not slow down but collapsed: small operations took seconds, and
fewer bytes were delivered than under a lighter load.

**About the figures.** "The large machine" is an idle 32-core VM, and "the small one" an 8-core VM
that also ran the clients. Runs were cut to 5 to 10 s, and are single unless several are given. The
same run can differ by a third from one minute to the next, so only large differences mean much.

## Most of the cost is waking up

The same `bulk-get` cost 5.1 s/GB on the large machine and 2.0 on the small one, whose cores never
went idle. In a profile of the gateway under `farm-mix`, encryption was 5%. We had planned to save
two copies by running TLS's record layer ourselves. That would have been a security risk for a part
of the 6% that copying took, so it was not built. ([Later it was](tls-records.md): this was the
wrong profile to judge by.)

Sending [several blocks of a slow upload at once](replaced/gathering-blocks.md) removed many of the wake-ups.

## Work-stealing, or a runtime for each core

Four gateways of one thread each stood in for a runtime on each core. The large machine, at
`39c6f3d`:

| Threads in the gateway, and in a storage node | `farm-peak`: get p99, ms | `farm-peak`: CPU, s/GB | `bulk-get`: CPU, s/GB | `small-get`: CPU, us an operation |
|---|---|---|---|---|
| **8, 4** | 5.1 | 7.3 | 3.9 | 172 |
| 4, 2 | 21 | 6.9 | 3.2 | 150 |
| 4, 1 | 16 | 6.5 | 2.8 | 127 |
| 3, 2 | 37 | 6.5 | 3.1 | 136 |
| 4 gateways of 1, 1 | 38 | 6.2 | 2.8 | 168 |

Fewer threads are cheaper, by up to a quarter, and a runtime for each core is no cheaper than four
threads that share one. But a thread that is nearly always busy makes every step of a small request
wait. The setting `node.threads` lets an operator choose otherwise. [The collapse under
overload](small-requests-under-overload.md) had other causes.

## One stream alone

One download runs at 400 to 1,000 MB/s, depending on the machine. We guessed that a window of 2 MiB,
filled by reads of 1 MiB, left too few reads in flight, and tried windows of 2 and 4 MiB with reads
of 256 KiB to 1 MiB. Two runs of each ranged from 620 to 1,330 MB/s in no steady order, so nothing
was changed. Over a link of 1 Gbit/s with a delay of 20 ms, one stream fills 99.7% of the link up
and 99.8% down (`bench drill far`).

**Topic:** Speed. Fewer threads are cheaper, but make small requests wait.
