# A storage node serves bulk on threads of its own

A gateway has [two connections](two-links.md), or *links*, to each storage node: one for small
requests and one for bulk. The node serves them on separate threads, so a small request does not
wait while bulk is being encrypted.

**Status:** decided in the first version, and still in force. The same idea [made the gateway
worse](threads-and-caches.md#dropped). The set-up is that of [the work on direct
writes](direct-writes.md).

## The problem, and the change

Small requests already had their own link, their own syncing thread and their own files. But they
shared the runtime's queue of tasks, where each of their steps waited for every bulk stream to
encrypt a batch. A link now says in its first frame that it is for bulk, and is moved to a second
runtime (`400f29c`).

These are the p99s on one node with one worker thread, beside 32 streams at full speed:

| Operation | One runtime, ms | Two runtimes (**kept**), ms |
|---|---|---|
| small get beside reads | 7.5, 7.3 | 0.72, 1.2 |
| small put beside reads | 8.3, 8.1 | 1.7, 3.1 |
| small get beside writes | 4.0, 7.8 | 0.61, 0.66 |
| small put beside writes | 6.0, 12.2 | 2.1, 2.1 |
| small get beside reads, with node and callers on three cores | 11.5, 10.7 | 3.0, 2.0 |

In `farm-peak` on this VM it made no visible difference: there every process waited two to three
times as long for a core as it ran.

Bulk reads had been cut into steps of 256 KiB for the sake of small requests, which was no longer
needed. Without the steps, reads from the disk cost a node 1.92 and 2.03 s/GB against 2.21 and 2.20,
and cached ones the same as before (0.85). Much of what is left is handing the read to a thread that
may block.

We also tried a lower priority for the bulk threads, and removed it in `ddd86e8`. On three cores,
the small get p99 was 2.0 to 3.6 ms with it and 2.5 to 4.1 ms without. That is too little to risk
starving them.

## What can hold up a link's thread

A link stays on one thread, so whatever blocks there stalls all its streams (P5.e). A second reader
followed every call that an append or a read makes. Only one lock was held across the disk: the
cache of open files closed files under it, and closing can flush. It now closes them outside.

Two waits remain, both in the kernel and neither seen. A read that must not wait can still wait for
a filesystem's own metadata, and a read that races with the removal of its file may be the one to
close it.

**Topic:** Speed. Small requests had waited while bulk was encrypted.
