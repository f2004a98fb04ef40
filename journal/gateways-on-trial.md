# A gateway is judged only by the races that it loses

Where a client has no call to race, it sends a *trial*: a small call that needs a shard and a quorum of storage nodes but no disk, and is hedged
like any other. Late pings, a stuck upload and the gateway's own word only start one.

**Status:** in force, in Rust and Go. It completes [hedging](hedging-calls.md), and replaces the clients' part of [peer health](peer-health.md) and of
[cut-off gateways](cut-off-gateways.md). A gateway that still delivers is now [left by lot](leaving-slow-gateways.md).

## The problem

Hedges moved calls, but two older rules still moved connections and uploads: ejection by pings, and the gateway's word that it was cut off. Pings say nothing of a gateway that lacks
storage, and the word takes 2 s and leaves out all shards but the root. So an upload with no small call beside it waited for 2 to 8 s.

## The options

| Option | Verdict |
|---|---|
| Move any upload that stands still | A slow disk stops it on every gateway, and a move sends up to 32 MiB again. |
| Race a `Head` of the upload's name | It needs no new request. But it takes the right to read, and passes through a gateway that lacks storage. |
| A flag in `Probe` | Older gateways would ignore it, which is neat. It would be in access logs, and counted as a `head`. |
| Have the gateway compare itself with another | It does so for checkpoints. One that is cut off from everything cannot. |
| **A new request** | Built. An older gateway refuses it at once, which still tests the link. |

A trial about an upload's name can only make that gateway lose a race. Those that can cost it a connection are about no name, and read from the root. Otherwise one lost shard would
move the transfers of all the others.

## What went, and what stayed

Gone are the strikes for late pings, the estimate of each gateway's lag, the search for a gateway that is in touch, and the separate timers for leaving one that is slow and one that is cut off.
The code is no shorter for it, since the trial and its record are as long.

Pings still show that a connection is silent, and whether a delay may be the client's own queue. They also keep up [a connection's cost](choosing-a-connection.md). The word still
keeps a client from moving *to* a gateway, which saves it a trial that it would lose.

## What it gives

[The benchmark](../docs/benchmarks/faults.md) has every fault. The five that had missed 250 ms were 289 to 360 in a debug build on an overloaded machine. In a release build
with trials they were 110 to 157, at half the rate. We did not time a release build without trials, so that gain may be the machine's alone.

The simulator again demands that every upload ends within 1.2 s of its start, each with a client of its own. That bound had been dropped when 4 of 40 histories missed it. Four have been run since, and met it.

## Wrong guesses

- That a late ping is always worth a trial. An upload on a slow link of its own had eleven, which waited behind its blocks and could show nothing. A connection that may be
  waiting for its own queue is now tried only if it has already lost.
- That a lost trial could always move an upload. Behind a deep queue of its own blocks, the trial loses to one on an idle connection, and the upload would begin again for ever. Go's test of a slow link showed that. One stays while its
  pings are late and its gateway is being heard.
- That any lost trial should move an upload that stands still. On a machine with ten times as many threads as cores, a test's upload left a sound gateway. A trial, unlike a call, is not cancelled when it loses, so
  it can show more: it must also fail, or have no answer for 450 ms.

**Topic:** Failure, repair and collection. One rule judges gateways, and pings and their own word only raise the doubt.
