# A busy connection keeps its thread

When a connection's driver ends its slice and has more to do, it goes on on the same thread, and the tasks that it has woken move to
another. It used to be the other way round. One connection carries 1.6 times as many bytes of gets, and 1.3 times as many of puts. The aim was twice.

**Status:** in force. It refines [running tasks where they were woken](tasks-run-where-woken.md).

## What was serial

32 gets of 4 MiB made 1.4 GB/s on one connection, with a release build, and no thread was busy. A first guess was encryption, but that was 14% of the
gateway's CPU and 8% of the client's. Waking and switching threads were 22% and 34%. A trace of the gateway's system calls gave the time of one batch of 256 KiB:

| | us |
|---|---|
| Encrypting pages that another core has written | 65 |
| `sendto`, which on loopback also delivers them and wakes the reader | 65 |
| Nothing: the driver waits for another thread to wake | 60 |

The driver asks to run again behind the tasks that it has woken. A batch outlasts a slice, and the newer half of what a slice leaves goes to another
thread. So the driver moved after almost every batch, at both ends. The [bare relay](bare-relay.md) has a thread for each transfer, and no such gap.

## Figures

One binary with the change behind a switch, in turn, on twelve cores with the data in memory. It was the optimised debug build, and the machine's
other cores were overloaded, so only the ratios mean much.

| MB/s | Before | After |
|---|---|---|
| 32 gets of 4 MiB, one connection | 738, 811, 724 | 1,147, 1,365, 1,312 |
| 32 puts of 4 MiB, one connection | 806, 828, 713 | 977, 1,130, 965 |
| One get of 256 MiB | 751, 904, 825 | 728, 1,075, 781 |
| 32 gets on four connections, with the cores nearly full | 2,719, 3,016, 2,770 | 2,757, 2,942, 2,855 |
| One get of 64 MiB after another, beside small calls on its connection | 1,099, 1,244, 1,045 | 1,453, 1,423, 1,292 |
| The p99 of those small gets, ms | 7.7, 4.7, 8.8 | 6.2, 8.4, 9.4 |

`farm-mix` cost 12.6 and 11.9 s/GB before, and 12.2 and 11.3 after. Its p99 was lost in the machine's noise.

## What did not help, and what is left

- **Batches and reads of 512 KiB or 1 MiB,** in single runs. Alone they gave 1,159 against 946. With this change they gave 1,189 and 1,071 against 1,334,
  and halved a lone download. We suppose that such a batch no longer fits the core's cache.
- **Encrypting on one thread while another sends** is what remains of the serial path, and might give the rest of the doubling. It was not built. It needs a second batch
  in memory and a wake-up for each, and every byte would cross between cores once more.
- **A lone stream** gained little, so something else bounds it. Rust's `bytes` and Go's `GetBytes` and `GetParallel` now fetch a large object in
  [ranges](downloads-in-ranges.md) over all connections, as `cp` does. A reader that wants its bytes in order, as the S3 front does, still has one stream.

**Topic:** Speed. The driver changed threads after each batch, and the connection waited for that.
