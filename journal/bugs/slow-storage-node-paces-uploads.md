# One slow storage node set the speed of large uploads

**How it showed.** With one node of three on a link of 20 Mbit/s, 60 MB took up to 25 s. They took
0.4 s if that node was sound, or dead.

**Cause.** A replica was left behind only if one append was `replica_lag` late. But an upload stops
when its slowest replica has a few appends to answer, so that replica is never far behind. The
timer began again whenever it caught up.

**Fix.** Each upload adds up how long each node has held it up, over all its chunks
(`crates/chunks/src/patience.rs`). Time counts only if all of these hold:

- A majority has answered every append, and the node has not.
- The upload is blocked, both when the wait begins and when it ends: its client has no credit, or
  its chunk has no room. Without this, a node 30 ms away would be blamed for a slow client.
- The busiest node of that majority has none of this gateway's bulk writes. When all disks are busy,
  the queue gathers at one that may be only 5% slower, and to leave it would gain 5% and cost a repair
  of every chunk.

A quarter of all other time is forgiven. The rules for a seal are as they were, so a chunk has the
quorum that it would have beside a dead node. Blocks also no longer wait for company while their
client has no credit to send any, which gives a far node four appends in flight instead of one.

Seconds for 60 MB, 60 MB and 300 MB, with a debug build on six cores, in one run:

| One node's link | Three machines | Coded, eight machines |
|---|---|---|
| Sound | 0.25, 0.20, 0.69 | 0.22, 0.20, 0.55 |
| 20 Mbit/s | 0.66, 0.23, 0.97 | 0.18, 0.55, 0.87 |
| 100 Mbit/s | 0.58, 0.59, 1.02 | 0.20, 0.21, 0.57 |
| 400 Mbit/s | 0.61, 0.67, 1.18 | 0.41, 0.19, 0.95 |
| Dead | 0.25, 0.30, 1.34 | 0.22, 0.24, 0.71 |

No replica was left behind while all were sound.

**What failed.** The first version took an upload for blocked if more than 96 blocks waited for one
replica, which needs nothing from the transport. The test's node still took 40.2 of 41.9 MB. The guess
was that a window grows to 128 blocks. It stays at 16 while its pages are held downstream, and the
backlog in the trace never passed 32.

**Not built.** A sum for each chunk alone would cost one lag for every 32 MiB. To shun a node for the
rest of an upload would turn one hiccup into hours of chunks with two copies.

**Cost.** An upload that is fast enough to be held up by a far node now leaves that node's copies to
repair. A gateway sees only its own writes, so with several gateways it can take a busy majority for
an idle one. A higher `replica_lag` makes both rarer.

**Tests.** `p5_f_a_slow_replica_does_not_set_the_pace` and
`p5_f_the_slow_node_of_one_piece_does_not_set_the_pace`.
