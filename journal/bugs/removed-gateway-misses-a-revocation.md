# A gateway that was removed while it was cut off missed revocations

It is what was left of [a wider bug](revoked-token-works-at-a-cut-off-gateway.md).

**How it showed.** A gateway was cut off from the root shard, taken out of the topology, and left
running. `admin revoke` exited with 0, and five seconds later that gateway took the token.

**Cause.** Only the gateways of the map were told of a revocation. This one was still in its own copy of
the map, so it did not know that it was told nothing.

**Fix.** The change of the map that leaves a gateway out, or gives it another address, adds it to
`former_gateways`. Those must confirm a revocation like the others. A gateway that finds itself only
there takes itself off, since it now serves only while it reaches the root shard. So removing one that
runs needs no further step. For one that has stopped, the operator says so with `admin forget-gateway`,
as `cluster remove` does by itself. No removal waits for any of this.

Three other ways were rejected by argument. A refused connection does not prove that a gateway has
gone, since a firewall can refuse too. `--give-up` also accepts lost objects. A lease would stop every
gateway during an outage of the root shard.

**Test.** `s_6_a_gateway_that_is_removed_while_it_is_cut_off_is_told_until_it_knows` printed `the
revocation succeeded, and the removed gateway takes the token` without the fix.
`s_6_a_dead_gateway_holds_up_no_revocation_once_it_is_known_to_have_stopped` failed too. The script now
exits with 0. A moved gateway is covered only by a unit test of the roster.

**Attempt to break it.** On a debug build, a gateway was cut off from the root shard and its peers,
and removed with `admin apply`. The revocation failed before and after, and named it. The status was
healthy meanwhile, though that gateway still took the token. One that was moved and then removed,
behind a firewall that refused connections, failed revocations until it was forgotten. One that saw
its own removal held none up, even once it was dead. A restore was not tried.

That status is true as far as tokens go: health speaks of the cluster's nodes and of saved data, and the
revocation itself fails. The audit does not wait for such a gateway, but [fences its uploads](audit-misses-some-late-commits.md).

**Cost.** The map and `PolicyChange` each have a new field. After a dead gateway has been removed with
`admin apply`, or any has been moved, revocations take effect but fail until it is forgotten. A roster
that would leave more than 1,024 such gateways is refused. A gateway that has taken itself off learns of
a revocation from the root shard, and so may take the token for a few seconds after the command has
ended (O-3). Two processes with the same name and the same address count as one gateway.

**Topic:** In gateways and the S3 front.
