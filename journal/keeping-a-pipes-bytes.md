# A pipe's bytes stay in memory until they are durable

A *pipe* is any source of an upload that cannot be read twice. So that it can
[resume](resuming-uploads.md), the client keeps its blocks until the cluster has recorded a
*checkpoint* that covers them. It may use a whole connection's share of the client's memory, and
asks for a checkpoint when half of that is used.

**Status:** decided in the first version, and still in force. Slow pipes now also [gather their
bytes into bursts](bursts.md).

Figures are from release builds on loopback, on 32 cores that other work kept at a load average of
50 to 130, so counts are solid and times are noisy. The losing policies are in `a0bd651`, and
`c3c45a9` removes them.

## The options

Two choices matter: a pipe's share of the memory budget, and when it asks. There were three runs of
each. A cell gives the time in seconds, and in brackets the number of checkpoints.

| Policy | 400 MiB, budget 256 MiB | 200 MiB, budget 16 MiB | The same, over a link of 60 MB/s and 10 ms |
|---|---|---|---|
| a file, for comparison | 1.2 to 1.7 (12) | | 3.66 to 3.77 |
| a stream's share (`stream-share`) | 0.9 to 2.2 (55) | 4.7 to 6.5 (398) | |
| a connection's share, asking when full (`ask-when-full`) | 0.8 to 1.8 (12) | 0.9 to 1.7 (28) | 4.28 to 4.43 |
| a connection's share, asking at half (kept) | 0.8 to 1.9 (12) | 1.2 to 1.5 (52) | 3.67 to 3.86 |

A stream's share is a twentieth of the budget, and every checkpoint ends a chunk, so it leaves many
small chunks even when it costs no time. The client's memory budget now treats all pipes as one
holder: together they can take most of the spare memory, but never all.

We expected asking early to win everywhere. On loopback it wins nothing and doubles the checkpoints,
and we nearly removed it. It pays when the link is the limit: a pipe then runs as fast as a file,
where asking when full leaves the link idle for each sync and commit, and takes 16% longer.

There is no deadlock because a pipe that holds blocks never waits for memory, only for a checkpoint,
which needs none of ours. An idle pipe asks for one when others are short. A 4.3 GiB pipe peaked at
98 MiB resident.

**Topic:** Failure, repair and collection. Asking for a checkpoint early keeps a slow link busy.
