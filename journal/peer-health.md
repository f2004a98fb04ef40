# Clients and gateways judge their peers with one measure of health

Clients and gateways judge their peers with one estimator, `crates/mux/src/health.rs`: a latency estimate, the *ejection*, or avoidance, of a peer that is much slower than the others, and a time after which it is tried again.
A client now takes small operations off a lagging gateway within half a second, but opens another connection only if the trouble lasts. A gateway spreads
its reads by the time that it spends waiting for each storage node.

**Status:** decided in the second version, and still in force. It replaces [the first rule for a
slow gateway](replaced/leaving-a-slow-gateway.md), and gives the Go client the same policy. New small
operations now also [go by each connection's latency](choosing-a-connection.md). A *drill* is a
benchmark that stages one fault.
Clients now [hedge](hedging-calls.md) a late call, and judge gateways by [trials](gateways-on-trial.md), so this is in force only between servers.

## The problems

Each slow part that we met had been given a detector of its own, and large runs had left four findings. We reproduced each on one machine, the last only in part.

| On separate machines | Drill | `01ce931` in the drill | Cause |
|---|---|---|---|
| With no fault, 2,400 connections became 3,400 to 4,000 | `noisy` | 108 became 141 and 144 | Two pings that lagged by 50 ms moved a connection, and stalled streams then kept the old one open. |
| The busiest storage node sent 4.3 times the mean | `noisy` | 4.8 and 5.0 times | Every gateway read a chunk from the same replica, however popular it was. |
| Silently losing a machine held gets for 6 to 7 s | `lost-machine` | 5.5 and 7.6 s | A client that left a silent gateway dialled another at random, and gave it 1.5 to 3 s. That one was often on the same machine, and sometimes so was the next. |
| A gateway's slow link gave a p99 of 6 s | `slow-link` | up to 3.7 s | Lag was the median of three pings, so one ping that was stuck behind bulk counted for nothing until it came back. |

The causes are those of the drills. They fit the large runs' figures, but those runs have not been repeated.

## The estimator

A `Health` belongs to one peer and one kind of request. It does no I/O and is given the time.

- **Latency** is a moving average, with a deviation, as in TCP. The *hedge delay*, after which a second replica is asked, comes from the same type, kept over all peers.
- **Ejection.** An answer is *late* if other peers were much sooner. A peer that is late three times in a row, or more than one time in five, is avoided for a *cooldown*.
  That begins at a second, and doubles while the peer is ejected again soon after it ends.
- **Load** is the time spent waiting for the peer, which fades by half in two seconds.

## Clients: move the work before the connection

The old rule had one response, a new connection, and so one threshold had to react quickly to a bad link and yet ignore a busy machine. No threshold does both.
Now there are two responses.

| When | What happens |
|---|---|
| Pings are late at three looks, 100 ms apart. Late is 50 ms more than three times the promptest gateway's lag. | The gateway is ejected. Small operations use the pool's other connections, and those in flight are cancelled and sent again there. |
| It stays ejected for 2 s with an average lag of 150 ms, and at most half of the pool's gateways are ejected | The connection is replaced, for 8 s or more. Downloads move, and uploads finish where they are. |
| Nothing is heard for 600 ms after a ping | As before, it is replaced once another gateway completes a handshake. Further dials now start after 150 ms, doubling, and prefer other hosts. |

Downloads also move when a connection returns to its assigned gateway, so that stalled ones no longer keep a second connection open. Stalled uploads still do.
The Go client used to regain its assigned gateways only as connections aged, in five to ten minutes. It now returns within seconds, as the Rust one does.

## Reads: equal waiting

A gateway asks the replica that every gateway would, so that a chunk fills one page cache. It passes to the next if that node's load is more than 1.25 times the least of
the three, plus sixteen requests. One rule thus covers a popular node and a slow one, and the share that a node sheds is in proportion, so the gateways do not all move to the next node at once.

We considered a random replica for each gateway. It would read a chunk of middling popularity from three disks, and it ignores slow nodes. We did not build it.

## Figures

`python3 -m bench.compare drill NAME` on release builds (the new one without link-time optimisation), with everything on eight cores and the disks in memory. Old and new ran in
turn, apart from the first pairs of `slow-link` and `lost-machine`, and every run of these two builds is shown. Other work kept the machine's 32 cores at a load average of 16 to 45, so the counts are sound and the times are rough.
No operation failed.

| Drill | Figure | `01ce931` | Now |
|---|---|---|---|
| `slow-link`: one gateway of four at 1 MB/s, with 1% loss | Rust: longest small wait, s | 3.67, 1.30, 1.41 | 0.52, 0.39, 0.43 |
| | Go: longest small wait, s | 1.44, 1.13, 0.03 | 0.20, 0.32, 0.31 |
| | Rust: longest get of 1 MiB, s | 3.8, 1.2, 1.6 | **2.4, 2.6, 2.7** |
| | Go: longest get of 1 MiB, s | 4.2, 7.4, 5.6 | 1.1, 1.1, 2.0 |
| `lost-machine`: six gateways of sixteen paused | Rust: longest small wait, s | 5.54, 7.57 | 0.38, 0.57 |
| | Go: longest small wait, s | 4.29, 4.28 | 0.84, 0.85 |
| `noisy`: a third of the nodes stopped half of the time | Most connections, from 108 | 141, 144 | 108, 108 |
| | Busiest of 30 storage nodes, over the mean | 4.8, 5.0 | 2.2, 2.9 |
| | The noisy third's share of the bytes read | 7.6%, 8.0% | 6.2%, 6.5% |
| | Small get p99, ms | 195, 179 | 129, 142 |

- **The price of staying** is in bold: a download that is under way on a slow link now waits about 2.5 s before it moves.
- The old Go client met the aim of 1.5 s in this drill, since it gives each operation to the connection with the fewest streams. Its downloads were what suffered.
- The most popular object in `noisy` gets 13% of the reads, so even a perfect split would give each of its three nodes 1.3 times the mean. Fewer nodes carry it when one of them is noisy.

`python3 -m bench.compare endure -- --scale 0.15`, one run each, gave these longest small waits in ms:

| Build | Gateway paused | Gateway killed | Storage node paused | Leader paused |
|---|---|---|---|---|
| `01ce931` | 795 | 40 | 115 | 823 |
| Now | 424 | 20 | 51 | 668 |

## What keeps a rule of its own

- **Silence.** An unanswered ping is not a latency. The transport measures it once, and each user has a limit.
- **The third copy of a write.** Two limits on its lateness decide when a chunk is completed without it, and [were measured](late-third-copy.md). They now read the
  shared estimates, and report to them.
- **A shard's leader** is asked however slow it is, since no other member can answer. It [hands over by itself](slow-leader.md). Only the choice of witnesses uses
  the estimator.
- **The keeper** counts seconds of silence, and no latency. Its verdict moves data, so it must not depend on comparison with other nodes.

We hoped that the code would shrink, and it did not. Without tests, Rust grew by about 160 lines, and Go by about 250 for a policy that it lacked.

## Wrong guesses

- At first `noisy` overwrote its popular thumbnails, and showed the old build's busiest node at only 1.4 times the mean. Each overwrite moves an object to another group. Only objects that are read and not written make one node busier than the rest.
- With machines stopped for a fifth of the time, the old build's connections grew by only 6%. It takes half, which is what the hosts of the large runs took at worst.
- The first new build still held one small put for 2.5 s in `slow-link`, and one for 1.3 s in `lost-machine`. A put that is cancelled after its end mark asks for its receipt before it sends its body again (O-78). That attempt did not count as small, so it went back to the slow gateway.

## What is left

- A pool with one gateway has nothing to compare with, and leaves only for silence.
- Stops shorter than about 300 ms are simply waited out. Hedging small requests between gateways would cut those, at the price of duplicate work.
- Spreading reads fills more than one page cache with some chunks, and a lone fast download is read from all three replicas. We have not measured that on cold disks.
- An upload that is under way stays on a slow link, however slow.

**Topic:** Failure, repair and collection. Work leaves a slow peer at once, and a connection only when the trouble lasts.
