# A gateway that is cut off from the cluster tells its clients, and goes on serving

A gateway that cannot reach the root shard, or most storage nodes, tells its clients so and goes on
serving. A client leaves it only for a gateway that says it is in touch. So the gateway supplies
what only it knows, and the client makes the comparison that only it can make.

**Status:** decided in the second version. Gateways still say it, but calls are now [hedged](hedging-calls.md), and the word only starts a [trial](gateways-on-trial.md).

## The problem

In [an audit](runs/audits.md#a-stall-clients-stay-with-a-gateway-that-is-cut-off), one
machine lost the other servers for 45 s, but not its clients. Its gateway held each request for 8 s
and then refused it. [Clients judge gateways by pings](peer-health.md), which it answered promptly.
Those with one connection got nothing done until the partition ended.

## Options

Only the last was built. The others fail on paper, in the same case: the catalog is down for every
gateway, which no gateway can tell from being cut off itself.

| Option | Drawback |
|---|---|
| The gateway tells clients to leave (GOAWAY), and refuses dials. This needs nothing new of any client | In an outage of the root shard every gateway would close, though the other shards can serve. Operators could not ask for the status, and all connections would be made again at once. |
| The gateway answers pings late, so that clients avoid it as slow | Pings also time the taking back of credit (T-26). A client with one connection has nothing to compare with, and a ping late enough to count as silence makes every client dial without pause. |
| The client avoids a gateway that answers `Unavailable` | The first such answer takes 8 s. A shorter limit would cancel and repeat requests to a shard that is only busy, and one dead shard would make it avoid every gateway. |
| **The gateway gives advice, and the client compares** | It needs two optional frames, a field of the welcome, and a rule in each library. A client that knows none of them behaves as before. |

## The design

The gateway (`crates/gateway/src/reach.rs`) reads one key of the root shard every 400 ms. A read
that takes 1.5 s counts only if the gateway also has no route to a leader, so a busy shard does not
set it off. For storage it looks at the links that it already keeps, and leaves out nodes that the
map marks as down.

A client ranks a gateway that is *cut off* between one that is slow and one that is silent, so the
rules for those apply: small operations move to any good connection at once. Two rules are new, and
both are for an outage that all gateways share.

- A client looks for a better gateway with one dial at a time, and pauses that double to between 4
  and 8 s.
- Transfers are moved only when another gateway has stayed in touch for 2 s. Gateways notice an
  outage up to half a second apart, and a download that moved in that time would need the catalog to
  resume.

## Figures

These come from two runs of [the test](../docs/testing/fault-suite.md#gateways-that-are-cut-off),
with a debug build, on a machine that other work kept at a load of 25 to 40 on 32 cores. So they are
rough. Each is the longest wait for a put and a get of 60 KB, by a client with one connection, whose
gateway was cut off.

| Cut off from | Rust | Go | Before |
|---|---|---|---|
| Every server | 2.0 s | 2.1 s | In one run Go waited 8.1 s. In the other a Rust call failed. |
| The catalog | 2.0 s | 2.0 s | Not run |
| The storage nodes | 2.0 s | 2.4 s | Not run |

The suite's usual load ran beside those clients, and all of its 45,357 calls were answered. When all
four gateways lost the catalog, two clients of four connections dialled 15 times between them in
10 s, downloads went on, and waiting calls were answered within 0.3 s of its return.

## The puts that never tried another gateway

In the same audit, some puts of the workload `rivals` were retried only at the gateway that was cut
off. That run's record of calls was not kept, so the cause is not proved. The load generator pins
each call to a connection, and the code had two ways to send a retry back there.

- A retry left only if another connection had a stream slot free at that instant. Otherwise it
  queued on its own. Gateways grant about eight slots beyond recent demand, and busy machines are
  slow to grant more.
- A connection that had been silent for 200 ms ranked below the gateway to avoid. The other
  gateways' machines were 70 to 100% busy, and the one that was cut off had nothing to do.

A pinned retry now asks the other connections for a slot, and goes back only after half a second.
The test sends 120 calls that are refused together. It passed 6 runs of 6 with that rule, and 2 of 6
without, though after the first of those two we wrongly took the rule out. The second way still
holds when the other gateways are being avoided as slow, but never leads to a gateway that says it
is cut off.

## What is left

- A gateway that is cut off from only one shard, other than the root, or from a minority of storage
  nodes, says nothing. A call for that shard waits 8 s and is retried elsewhere,
  [on a new connection if need be](bugs/client-stays-with-a-gateway-that-lost-a-shard.md).
- The advice has one bit. While the root shard is down for all, it cannot single out a gateway that
  has lost everything else too.
- A gateway learns of lost storage nodes only from links that it uses. It forgets after a minute
  with no requests, so its clients come back and wait once more.

**Topic:** Failure, repair and collection. It cannot tell its own trouble from an outage that all gateways share.
