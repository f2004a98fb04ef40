# Copies, large uploads and Go calls did not keep to their timeouts

**How it showed.** With one gateway cut off from a shard, copies with a timeout of 5 s failed, though two
other gateways could serve them. With the catalog paused, a copy with a timeout of 2 s took 8 s to give
up. A Go call with a timeout of 10 s took 15.

**Cause.** A gateway ignored `time_left_ms` in any request that may rightly take long, and waited its own
8 s for the catalog. The Rust client waited for a copy without limit. Go had two timers, one for each wait
and one that began at the first failure, and so could spend both.

**Fix.** For a transfer the field now says how long the client waits for one step, and the gateway gives
up on a shard whose leader it cannot reach after half of that. A copy tells of its progress four times a
second, so the client can time it like anything else. Go has one clock for each operation, as Rust has.

**Not chosen.** To bound each of the gateway's steps on storage by that time too. The client may be in its
source then, and not waiting at all, so a short timeout would end an upload that was going well.

**What is left.** With a timeout of 2 s all 40 copies succeed, but with 1 s seven failed, since a gateway takes a second to
tell a lost member from a busy one. The client could leave an unanswered attempt halfway. That would fail every call that
needs over half of its time, and add load to a cluster that is only slow, so it was not built.

**Tests.** `o_75_a_gateway_that_lacks_a_shard_leaves_a_hasty_copy_or_large_put_time_for_another`,
`o_44_a_copy_that_gets_no_further_ends_at_its_timeout` and `TestACallThatGetsNoFurtherEndsAtItsTimeout`.

**Cost.** A copy or a completion that stands still for its whole timeout now ends, as unknown, where the
Rust client used to wait for the gateway's own limit.

**Topic:** In the clients and commands.
