# The audit missed some uploads that committed after their chunks were lost

It is what was left of [a wider bug](late-commit-escapes-the-audit.md), X24 of the list of promises.

**How it showed.** An upload had sealed a chunk, and the three disks that held it were emptied. The
cluster became healthy, the upload committed, and the object could not be read. The cluster stayed
healthy, against P1.h.

**Cause.** The audit waits for the commits and checkpoints that the map's gateways have under way.

- An attempt whose checkpoint another attempt holds has neither under way, though no record names its
  chunks (O-28).
- A gateway that was removed while it was cut off is not asked, and commits when the link is back.

**Fix.** What the audit cannot wait for, the shards refuse. After an event the keeper gives the map a
new epoch. Before it scans, it writes that and the roster's revision in every range's guard. Each commit
and checkpoint says under which epoch its attempt began, and under which roster an audit would wait for
it, if any. If both are too old, it fails with `Superseded`, and the client sends the bytes again.

To wait for these uploads instead would let any client, or any dead gateway, keep the cluster unhealthy.

A commit that reaches its shard after the audit, from a listed gateway that has died and started again,
was [fenced later](commit-outlives-its-gateway.md).

**Test.** Without the fence, these two could not read the object that they had saved, and the second
printed `this node does not have the chunk`:

- `p1_h_an_attempt_without_checkpoints_does_not_commit_a_chunk_that_was_lost_before_the_audit`
- `p1_h_a_removed_gateway_does_not_commit_a_chunk_that_was_lost_before_the_audit`

`p1_h_the_fence_refuses_only_the_earlier_attempts_that_the_audit_does_not_wait_for` shows that an
ordinary upload goes on. The bug's script expected its put to succeed, so it now ends with no verdict, at
`Superseded`, or with `--removed` at an `OutcomeUnknown` that gives the same reason. The two tests take
its place. Its control still passes.

**Attempt to break it.** 2,482 small puts and two piped uploads went through three changes of the roster
and three restarts of storage nodes, and none failed. But when the root shard lost a roster, another
shard kept a fence that was later than the map, and refused every put. So each pass now first replaces
such a fence, which `a_fence_whose_map_was_lost_is_replaced` shows. The same scene then passed three times,
with the keepers' old roster and with their new one: none of 12 puts failed, where 10 had.

**Cost.** Each pass reads every range's guard once more. One that follows an event costs a change of the
map and a command for each range, so it needs every shard to take writes. A commit is a few bytes
longer. Such a pass ends these attempts, even if nothing was lost, and the libraries resume them:

- one whose checkpoint another holds;
- those at a gateway that the roster does not list, or did not when they began;
- those at a gateway that has changed its address, until `admin forget-gateway`;
- one whose commit or checkpoint was held up while the roster changed.

The guard and a write's command each have a new field, and there is a new command. Old data folders
open. A shard of an earlier version refuses that command, so upgrade the shards before the keepers.

**Topic:** In the keeper and storage.
