# `resume-collection` could cover a later loss

**How it showed.** `admin resume-collection` was run with nothing wrong, and the keepers were stopped.
Twenty objects were saved, and a shard was put back on copies from before them. When the keepers
started, nine objects were gone, and the status was healthy. Seeds 30401 and 30402 of
[the audit](../runs/audits.md#the-list-of-promises) found it. It is against promises 90, 94 and 100.

**Cause.** The command only set a flag on each shard in the cluster map. The keeper that next saw the
flag [pardoned](old-shard-goes-unnoticed.md) the shard and raised its [watermark](../replaced/watermarks.md),
whatever it had lost by then. A new shard had the same flag, and so the same pardon.

**Fix.** Nothing is noted down for later. The gateway passes the command to a keeper, which does it
while the operator waits. Each shard gets its pardon and its new watermark in one write, so a keeper
that dies leaves each shard either accepted or as it was. The hold of a restore is lifted last. The
keeper first writes the map back unchanged, which fails if the root has lost the map that it holds.

The flag is left for new shards only. It gives no pardon, and excuses only a watermark that has never
been raised. No storage node is told of the shard's watermark until the flag is off.

**Test.** `p1_h_an_acceptance_does_not_cover_a_later_loss` and
`p1_h_an_acceptance_that_no_keeper_hears_is_not_kept_for_later`, which without the fix both printed
"the old copy answers". The script passed unchanged. No test kills a keeper in the middle of the
command, or covers the pardon of a new shard.

**Attempt to break it.** On a debug build, a later loss was noticed after a command that succeeded,
after one that found no keeper, and in a shard that had just been added. While the command waited for
a shard that was down, the keepers were killed, or paused, or the operator gave up. The old copies were
then noticed each time, and the latest folders brought every object back. A loss in the root, and one
in another shard, could each be accepted. **One case broke it,** and is below.

**The case that broke it.** If the gateway was paused while the keeper waited for a shard, the command
timed out, but the keeper did not hear of that, and went on for the rest of its 10 s. Old copies that started
in that time were accepted: the status was healthy, with 10 of 20 saved objects. A shorter wait would
only have narrowed this.

**Second fix.** The command now has two steps. The first accepts nothing, and gives the random id of each
shard's reign. The second brings those ids back, and each pardon is a compare-and-swap that holds only in that
reign. Members that start on other folders elect a leader, which begins another reign before it writes. So
a request can be as late as it likes, and no clock is involved.

**Its tests.** `p1_h_an_acceptance_that_has_timed_out_does_not_cover_a_later_loss` printed "gave up waiting
until it is noticed" without the fix, with a healthy report. `p1_h_an_acceptance_that_arrives_late_does_not_cover_a_later_loss`
holds the second step back until after a loss; the old program has no such step to run it against.
The script, `resume-collection-goes-on-after-it-timed-out.py`, passed unchanged.

**Attempt to break the second fix.** On a debug build, the second step was held back while the root or
another shard was put on old copies. The copies were from before the first step or after it, and once the
keepers were down. It was refused as the copies started, and twice more later. Each loss was noticed, and could
then be accepted. Of 449 commands beside kills of members and keepers, two failed, as unknown. By reading,
a shard whose members all come back with their memory stays in its reign, so a late request would cover
that loss. That was not tried, and such a return is [outside the promises](../../docs/spec/guarantees.md).

**Cost.** The command now fails unless a keeper, a storage node and every shard with keys answer. If
it fails half way after a restore, the folders from before the restore still pass, since no storage node
has been told. Old folders still open. An acceptance that an older version left pending must be given again.
The second fix changes the protocol (O-55), and an older client's request is refused. An election between the
two steps has the second refused too. The command then begins again, twice at most, or reports an unknown
outcome if another keeper was asked first.

**Topic:** In the catalog.
