# A slice that moves no bulk lasts for 300 us

A thread shares its waiting tasks after 100 us only if one of them has moved a full block of a stream that is not known to be small.
Otherwise it goes on for 300 us, so more small requests share a write and a core's cache. A storage node wakes its commit thread
only as a slice ends, so the chunks that came in one read share a sync.

**Status:** in force. It refines [slices](tasks-run-where-woken.md). [This patch](patches/slice-switches.patch) has every option below, behind environment variables.

## The problem

At the farm's rate a gateway switched 5.9 times for an operation, and received 3.5 messages. With cold caches, decrypting a request and
starting it take over 100 us, so the slice ended just before its last few microseconds. At full load a burst of puts was cut into several
slices, each of which wrote to all seven storage nodes.

## The options

These are single runs of 3 s, unless two are given, on an idle VM of 32 EPYC cores, with `make build` and the data in memory. Runs of the
same program differed by up to 6%. *Gathered* means that the sockets which one look has found ready, and which have lately moved no bulk, share a slice.

| Slice, us | Commit thread is woken | `small-get`: CPU, us (the gateway's); thousands a second | `small-put`: CPU, us (storage's); thousands a second |
|---|---|---|---|
| 100 | By each chunk | 93, 93 (73); 83, 84 | 509, 484 (189, 179); 26, 27 |
| 100 | As the slice ends | 96 (75); 80 | 493 (175); 26 |
| 500 | The same | 89 (67); 68 | 419 (150); 25 |
| 100, gathered | The same | 106 (82); 62 | 465 (165); 25 |
| 300, gathered | The same | 90 (68); 62 | 414 (150); 23 |
| 500, gathered | The same | 86, 76 (63, 55); 53, 60 | 426, 399 (157, 147); 21, 22 |
| 500, gathered | By each chunk | | 417 (160); 22 |
| 1,000, gathered | As the slice ends | 76 (53); 44 | 389 (147); 19 |
| 3,000, gathered | The same | 62 (38); 33 | 332 (132); 15 |

| Slice, us | `farm-control`: the gateway's CPU, us | `farm-mix`: CPU, s/GB; p99 of gets and of puts, ms |
|---|---|---|
| 100 | 473, 522 | 7.8, 8.0; 3.8, 4.0; 6.1, 6.6 |
| 500, gathered | 428 | 7.4; 3.8; 6.3 |
| 1,000, gathered | 382 | 8.4; 4.3; 7.1 |

The last rows would nearly meet our aim of 0.6 of the CPU. But they do it by turning the gateway into one thread: it serves under half as many requests, and
each takes twice as long, while cores stand idle. That is no gain. Gathering alone costs a get a quarter of its rate, so it was dropped. Puts gain
most of what they can by 300 us, and gets lose more of their rate beyond that. **The choice itself, 300 us without gathering, is not among these runs.**
It lies between the second row and the third, so it may cost gets at full load up to a fifth of their rate.

With 500 us and gathering, none of these changed `small-put` or `small-get` by more than the noise, or without as much loss of rate:

| | CPU, us; thousands a second |
|---|---|
| Two batches of commands in flight to a shard, or one, in place of four | 401; 21, and 372; 18 |
| One log entry in flight, in place of two | 413; 21 |
| One batch of reads in flight, or two that must grow | 73; 52, and 82; 57 |

## What counts as bulk

A first version took 48 KiB in one read or write for bulk. But twelve small puts are as much, and those are what gains from a long slice. So
it goes by the stream, and only full blocks count, which leaves out Raft's messages.

## Reads from memory

tmpfs refuses `RWF_NOWAIT`, so there every read of a storage node went to another thread. Such a node now reads at once. That took storage's part of `thumbs` from
184 us to 142. **A node on a real disk gains nothing by it,** since its reads from the page cache never left their thread. It only stops
benchmarks in memory from measuring a cost that users do not have.

**Topic:** Speed. Longer slices still would save more CPU, by serving fewer requests.
