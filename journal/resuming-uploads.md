# Resuming an upload

When its gateway dies, an upload goes on from its last *checkpoint*, which is the beginning of the body that the cluster has
made durable. The client verifies that checkpoint with one running checksum, and does not read those bytes again. A *pipe*,
which is any source that cannot be read twice, is kept in memory until a checkpoint covers it, and asks for one when half of its
share of memory is used.

Later changes: slow pipes now also [gather their bytes into bursts](bursts.md).

Figures are from release builds on loopback, on 32 cores that other work kept at a load average of 50 to 130, so counts are
solid and times are noisy. The losing policies are in `a0bd651`, and `c3c45a9` removes them.

## Checking a checkpoint without reading it

A resumed upload must not build on a checkpoint of other bytes. Reading the prefix again proves it, but at 7 GB of an 8 GB master
that is the cost that resuming was meant to save. Keeping the running checksum at every block costs memory, and a pipe cannot be
read again at all.

The client keeps one number: the checksum at the furthest point that it ever read to. It takes the gateway's checksum on trust,
goes on from there, and on passing that point must arrive at the same number. The bytes in between had to be sent again anyway.
The same test catches a source that changed between attempts. Only a new process, which has no such number, reads the prefix.

A 1,200 MiB file whose gateway was killed read 19, 34 and 51 MiB again. One whose client was killed after 400 MiB, and run again
with the same key, sent 1,216 MiB in all.

Reading the gateway's side showed a hole: after a mismatch the useless checkpoint stayed, so the new body could make none of its
own. `Put.start_over` throws it away. A pipe never uses it, since it could destroy the checkpoint of another process with the
same key, which cannot go back.

## How much a pipe keeps

A pipe's blocks stay in memory until a checkpoint covers them. Two choices matter: its share of the budget, and when it asks.
Three runs each; times in seconds, checkpoints in brackets.

| | 400 MiB, budget 256 MiB | 200 MiB, budget 16 MiB | The same, over 60 MB/s and 10 ms |
|---|---|---|---|
| a file, for comparison | 1.2 to 1.7 (12) | | 3.66 to 3.77 |
| a stream's share (`stream-share`) | 0.9 to 2.2 (55) | 4.7 to 6.5 (398) | |
| a connection's share, asking when full (`ask-when-full`) | 0.8 to 1.8 (12) | 0.9 to 1.7 (28) | 4.28 to 4.43 |
| a connection's share, asking at half (kept) | 0.8 to 1.9 (12) | 1.2 to 1.5 (52) | 3.67 to 3.86 |

A stream's share is a twentieth of the budget, and every checkpoint ends a chunk, so it litters storage even when it costs no
time. The client's memory budget now treats all pipes as one tenant: together they can take most of the surplus, but never all.

We expected asking early to win everywhere. On loopback it wins nothing and doubles the checkpoints, and we nearly removed it.
It pays when the link is the limit: a pipe then runs as fast as a file, where asking when full leaves the link idle for each sync
and commit, and takes 16% longer.

There is no deadlock because a pipe that holds blocks never waits for memory, only for a checkpoint, which needs none of ours.
An idle pipe asks for one when others are short. A 4.3 GiB pipe peaked at 98 MiB resident.
