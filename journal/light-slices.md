# Longer slices for small work would save a gateway 5%, and are not in force

With [this patch](patches/light-slices.patch), a thread shares its waiting tasks after 100 us only if one of them has read or written 48 KiB at
once. Otherwise it goes on for 400 us. At the farm's rate that saves a gateway a seventh of its context switches, and about 5% of its CPU.

**Status:** not applied. The waits come first, and no quiet machine has shown what it does to the p99 of `farm-mix`. It would refine [slices](tasks-run-where-woken.md).

## The problem

At the farm's rate a gateway switched 5.9 times for an operation, and received 3.5 messages. A probe on `futex` showed 2.6 wake-ups of one
worker by another. A third were a slice that had run out, and half were tokio's habit that a woken worker wakes one more. With cold
caches, decrypting a request and starting it take over 100 us, so the slice ended just before its last few microseconds.

## The options

Each ran `farm-control` at the same time as the second row, on the same six cores of a busy machine. There is one run of each.

| | Gateway's switches for an operation: this; the second row | Its CPU, over that |
|---|---|---|
| 100 us for every slice | 6.19; 4.87 | 1.06 |
| 400 us if it moves no bulk, and lines that are ready together share a slice | | 1 |
| The same, and each line begins a slice of its own (the patch) | 5.21; 4.79 | 1.01 |
| 1,000 us, and lines share | 4.38; 4.92 | 0.96 |

Sharing a slice needed a second way to schedule a task, for 1%, so it was dropped. The last row gains more, but for a millisecond no thread
might look at the sockets. The waits could not be compared on that machine.

**Topic:** Speed. One step of a small request had outlasted a slice.
