# A shard of three was down with one member dead and one crashed

**Status:** fixed. The counts described here have been replaced by [the leap](../bare-majority-leaps.md), which covers a power cut too.

**Found by** an audit of the promises.

**How it showed.** Two members were killed and one was started again. No put was saved.

**Cause.** A member cannot tell its disk from an old copy, so it waited for both others. Only [a clean stop](three-down-after-one-restart.md) left it any evidence.

**Fix.** The kernel outlives the process, and no copy of a disk has its memory. A run that has caught up puts its random number in its log, and from then
on counts its writes in `/dev/shm`, before it acknowledges each. The next run trusts a log that has that number and that count. The count alone would
not do, since a disk that is refilled counts from nothing. Nor would both, since the member may have run on another machine meanwhile. So one other
member must also say that it has heard no later run. It says so only of a run that has answered it since it last heard any other, because words can come late.

At first the new run asked only once, before it said anything else. An independent test paused the other member just then, and the shard stayed down. It now asks until it has caught up.

A machine that is restored with its memory has a count as old as its disk. At first that [passed if its process then crashed](restored-member-that-crashes-trusts-its-disk.md).

[The other ways](../limits-of-any-design.md#one-dead-and-one-crashed) would cover a power cut too, but give up safety with one old disk.

**What is left.** A power cut, a container whose `/dev/shm` is new, and a second crash in the moment before the other member has heard the new run.

**Cost.** One write to memory for each write to the log, and one more sync at each start.
Speed was not measured.

**Tests.** `p1_f_three_with_one_dead_ride_out_crashes_but_take_no_copy_from_before_one`, and
`p1_b_a_machine_does_not_vouch_for_a_member_that_has_run_elsewhere_since`. The cluster's simulator keeps such counts while it swaps disks.

**Topic:** In the catalog.
