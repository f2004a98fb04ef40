# A failure domain may hold one piece fewer than the parity

Pieces of one chunk may share a failure domain, so that three domains code as 5+4 and six as 6+3. A chunk survives any domain, and then a
disk. New clusters do this, and an older one does once its operator says so.

**Status:** in force. [The design](../docs/design/coding.md#shared-domains) describes it.

## The problem

A cluster could survive a zone, or code its objects, but not both. Three zones of four machines of two disks:

| A domain is | Bytes on disk for each byte | With a zone down |
|---|---|---|
| A zone | 3.00 | Everything works. |
| A machine | 1.52 | 26 to 30 of 120 large objects, and 4 of 240 small ones, cannot be read. The status had been healthy. |

Three to six machines paid three times too, however many disks they had.

## The options

| Option | For | Against |
|---|---|---|
| A domain holds as many as the parity: 6+3 in three zones | 1.5 times | A chunk is saved one piece short, and a zone's loss then loses it. To wait for every piece would let one slow disk delay each write. Without a zone, nothing is left to spare. |
| The same, with a quorum that knows of domains | As above, when all are up | The seal, the group audit and the end of a move would each need a second rule. |
| **One fewer than the parity: 5+4** | 1.8 times. No quorum changes. Nine pieces, like 6+3, so no bound on memory changes. | A new scheme |
| 7+5, four in a zone | 1.71 times | Twelve requests for a stripe, seven reads for a decoded one, and five disks in each zone. |
| A tree of domains | It could say "a zone, and then a rack". | Every rule that counts domains changes. Machines can be told by their hosts. |

## Two limits

The first draft had one limit for a domain: the fewest pieces with which a group still fits without any one. A cluster of 6+3 that grew
from nine domains to ten would then have become unhealthy, and forbidden restarts, for as long as petabytes took to move apart, although
nothing was at risk. So health goes by what a domain *may* hold, and placement by what it *should*. That also lets repair double up
when two of ten domains are dead, where it used to wait.

The limit for a machine is of the second kind. It follows the machine's share of its domain's disks, since with one piece each, a zone
of one large machine and two small ones would be full when the small ones were.

## What else met placement

| | |
|---|---|
| Classes | They were kept apart only with a domain of spinning disks for each piece. In three zones, bulk would have poured onto the solid-state disks. |
| Evening out | It ruled out a whole domain at once only where the limit was one. Otherwise it tried every lighter node for every heavy one. |
| `recover` | It guessed a lost group's scheme from its highest position. Every piece's record had named the scheme all along, so nodes now tell it, and no record changed. |
| Quorums, the group audit, the end of a move | They count seats, and needed nothing. 5+4 bears three seats in doubt, which is one zone. |
| Witnesses | A list has four nodes in each of three zones, so a zone and a disk leave two domains. |
| Hedged writes | They are only of small chunks, which are copies. |

## Why it cannot be undone

Groups never go, so after a change back the cluster would have to judge groups of one scheme by two rules. `erasure_coding = false` already
makes new uploads copies.

## A dead zone and the planner

No other domain has room for a dead zone's members, and the planner learned that node by node, for each of them, in every plan and every
report. It now rules out a domain at once. With 2,520 disks in 26,880 groups, a plan takes 21 ms, and 26 ms with a zone dead.

## Uploads that declare a large size

A gateway coded an upload only once it had seen 16 blocks in 100 ms. `cp -r` has 256 uploads at once, and often showed that for few of them. One that
declares over 256 KiB now begins in a stripe. Each figure is the mean of five copies of 300 segments, for which 1.54 is the least possible. The runs
alternated, in debug builds on six shared cores.

| | Bytes on disk for each byte | Seconds for a copy |
|---|---|---|
| Before | 1.81, 1.68, 1.72 | 2.1 to 4.1 |
| After | 1.55, 1.54, 1.59 | 1.3 to 2.7 |

On a machine with ten times more to run than it had cores, it was still 1.64. What is left was refused a stripe's memory. The likely cause is that a
client which fills over a hundred stripes in turn is late with each, so the uploads behind them do not wait. To let them wait would also make a tenant's fast
upload wait for its slow ones, so that rule stays.

The price is that an upload which declares its size and then stalls holds a stripe for 2 s.

## A zone's loss on free cores

This is one run of `bench.disks zone --down-s 300` on `290f9948`. All 27 nodes and the load shared eight cores, with the disks in memory. No call of 288,417 failed, and no chunk was lost.

| Stage | p99 of small gets, ms | Of small puts |
|---|---|---|
| All zones, at the end | 4.0 | 7.7 |
| A zone dies | 4.4 | 8.1 |
| It stays down, until five minutes | 4.1 | 6.9 |
| And a disk | 2.7 | 4.5 |
| They return, and are whole after 21 s | **95** | **152** |

**Catching up misses the aim of twice the usual p99.** It was not traced. Seven nodes start and repair at once, on the gateways' cores, which may be the cause.
The first calm stage had a p99 of 5 s, since other work still had the cores, so the last stands for the usual.

## Runs on a starved machine

The first ten-minute run of `bench.disks zone` shared its cores with some 500 runnable threads, and its gateways waited for a core thirty times as long as they ran.
Small p99 was 45 s before any fault. While the zone was down, 2,245 of 131,016 calls failed. None did in the other stages, no answer was wrong, and no chunk was lost.
Such a run says nothing of speed. In three shorter ones, with the zone down for under a minute, no call failed, but calm p99s of 10 ms to 3 s hid any effect of the faults.

Two more ran on `fb6e23aa`, with eight cores that compilers and the simulator took over meanwhile. The kernel shares cores between terminal sessions first, so those jobs' low
priority counted for nothing. In the first, the load generator waited for a core 18 times as long as it ran: 13 calls failed, and 43,058 were unfinished at the end of the ten minutes.
In the second no call of 498,000 failed. Its cores were free only until the zone had been dead for a minute. Until then the p99 of small gets was 3.6 ms with all zones and 3.3 without one.

`bench.disks decode` ran on as busy a machine. Its three pairs, with all zones and then without one:

| | CPU s/GB in the gateway | In storage nodes | Bytes read for each one downloaded |
|---|---|---|---|
| All zones | 2.9, 2.8, 3.2 | 3.5, 3.7, 3.8 | 1.09, 1.00, 1.02 |
| One is down | 4.1, 7.8, 4.7 | 4.6, 9.5, 5.1 | 2.32, 3.63, 2.67 |

Arithmetic gives 2.33 bytes. The rest is likely hedged reads.

Sixteen seeds of `--in-zones` passed. The suite has fixed seeds of it, and each of its four mutants is noticed.
