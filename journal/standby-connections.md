# Followers keep connections to the witnesses

This is about [work that has not landed](unlanded-speed-work.md).

A new leader hears its witnesses before it serves, and most of that wait was its own work on their handshakes. Every member now keeps
those connections open, which takes the wait from 11 ms to 3.

**Status:** not in the product.

## The problem

A kill or a restart causes two openings, since the member's return ends the term too. In the logs of restarts on five saturated cores,
an election took 1 to 12 ms, and the opening after it 25 to 70. It is the step that grows most when the cores are busy.

## The options

| Option | What decided |
|---|---|
| Dial when the leader begins to be late | A kill gives no warning. |
| A leader keeps its connections from one term to the next | That helps only the second opening. |
| Ask on the kept connection at once | An idle connection is not pinged, so it may be dead. The leader would then take a living witness for silent. |
| **Send an echo first, and dial too if that takes 20 ms** | It costs one round trip, and a stale connection at most those 20 ms. |
| Suspect a silent leader after 150 ms, not 175 | Not tried. It would also replace leaders after shorter stalls. |

## What it gains

Debug builds of 195dfb0a and of that with this change ran in turn, twice each, on five cores of a busy VM, with data in memory. Each run had eight
kills of the leader, under 800 operations a second.

| Median; worst, ms | Before | After |
|---|---|---|
| An opening's wait for witnesses | 10; 31 and 12; 23 | 3; 5 and 2; 5 |
| A trial's longest wait, in Rust | 39; 68 and 45; 53 | 37; 51 and 27; 43 |
| ... in Go | 37; 67 and 43; 55 | 39; 51 and 28; 39 |

Beside a paused witness, an opening still takes 10 ms at least.

## What it costs

A shard of three has up to 36 connections to storage nodes, where it had 12. The new ones carry nothing. Each follower dials a witness
that is down twice a second.

**Topic:** The catalog. A new leader's longest step was its handshakes.
