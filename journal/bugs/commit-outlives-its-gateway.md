# A commit that outlived its gateway escaped the audit

It is what was left of [the audit's late commits](audit-misses-some-late-commits.md), X24 of the list of
promises.

**How it showed.** It was found by reading. A gateway sends a commit, and dies or gives up. The disks with its
chunks are emptied, the gateway says that it has nothing under way, and the audit ends. If the commit reaches its
shard only then, the cluster is healthy with an object that cannot be read. On a real network that needs all this
to happen in the few seconds for which a member keeps a silent connection, and a run with a cut link never did.

**Cause.** The fence admitted every commit of a listed gateway, on the ground that the audit waits for those. It
waits only for those that the gateway still knows of.

**Fix.** The fence turns back the commit or checkpoint of an earlier attempt, and tells its epoch. The gateway sends
it again with that epoch, which shows that it was still waiting after the audit had asked. The audit has then
recorded that gateway, and its next pass raises a later fence. A command whose gateway has gone is never sent again.

**Test.** `p1_h_a_commit_that_outlives_its_gateway_does_not_pass_the_fence` holds a commit back, and gives it to
real shards after the fence. Without the fix it printed `it was committed behind the audit`.

**Attempt to break it.** Uploads of 96 KiB and of 10 MiB paused before their ends, 45 at a time, while storage nodes
were killed eight times, and twice emptied. One gateway was killed four times, and another was of the earlier version.
The cluster became healthy each time, only the killed gateway's uploads failed, and all 813 that were saved read back
right. No commit was held up on its way in that run. That the resend ends, and that the next pass has a later fence,
was only read.
A second run had members of both versions in each of two shards, and a third shard was added meanwhile. It ended the same way,
with 821 objects.

**Cost.** One more round trip to the shard for each upload that began before an urgent audit and ends after it, and
for each at a gateway that has yet to read that audit's map. A claim has a new field, and a shard a new reply. Old
data folders open, and the commits of a gateway of an earlier version are judged as before.

**Topic:** In the keeper and storage.
