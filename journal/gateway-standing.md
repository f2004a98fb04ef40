# One state machine says whether a gateway may serve

A gateway's leases, its holding of streams and its word that it is cut off all come from one state machine with no I/O. Any shard can
renew the lease on revocations, so the other shards go on when the root's machines are lost with their other nodes.

**Status:** in force. It replaces [the poll of all other nodes](bugs/sound-shards-stop-without-the-root.md).

## The problem

Without the root and any one gateway or storage node, every request failed after 90 s. The root's machines hold such nodes, so that was the usual case.

The rules were spread over three files and five loops, and a latch in one of them hid a bug. The simulator's seed 1799539331073 failed beside strangers'
sockets, with "not heard from half of the storage nodes for 90 s". **The guess that strangers caused it was wrong.** The trace shows refusals from 8.5 s, and
strangers from 15.2 s. The gateway's wall clock had jumped by 600 s, one question failed, and the lease was marked as over. Then the clock was put back. The lease now
looked young, so no question was due for 30 s, and only an answer could clear the mark. Now a lease that is in doubt is always due.

## The options

| Who may renew the lease without the root | |
|---|---|
| Every other gateway and storage node | The old rule. One silent node stops the cluster. |
| Each shard, for its own names | A lease for each shard, and open streams would have to know theirs. A shard that knows of a later revocation would stop only its own names. |
| **Any shard, unless some shard or storage node knows of a later revocation** | One lease. It stops in more cases than the last, and serves in all that have no such revocation. |

Every storage node together may still renew it. Otherwise a cluster of one shard would hold its open downloads in an outage that they used to outlast.

## What it costs

A revocation that has succeeded is as strong as before: every gateway has been told, and every shard has it. One that has *failed* no longer stops a gateway if none of the shards and storage nodes that this
one hears has learnt of it. And an island needs only some shard and half of the storage nodes, where it needed the root. No design avoids either: such a gateway hears exactly what it would if the others were dead.

During an outage of the root, each gateway reads each other range's guard every four seconds. Gateways no longer dial each other for it.

## Tests

`crates/gateway/src/standing/tests.rs` plays every history of up to five of 16 events, 1.1 million for each start. It holds each verdict against the specification, and checks that the questions which the state asks for always end its doubt.

Which shards a gateway alone cannot reach (`left_out`), a keeper's probe, the deputies for renewals and the notice before there is a map stayed apart. None of them decides whether the gateway may serve.

**Topic:** Failure, repair and collection. How a gateway decides to serve, and why any shard is enough.
