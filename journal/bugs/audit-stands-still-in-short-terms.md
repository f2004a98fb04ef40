# The audit stood still while leaders' terms were short

**How it showed.** With a leader that was killed every 9 s, and an `audit_rate` of 150, no pass ever
ended. It has no script.

**Cause.** A pass's place moves by pages of 1,024 records, and [was
saved](audit-begins-again-with-each-leader.md) every five seconds. A leader that did not last
for both left it where it was.

**Fix.** A leader's first pass is urgent until its place has moved, and that place is saved in the
next round.

**Test.** `p1_h_the_audit_goes_on_although_each_leader_lasts_for_only_four_rounds` printed `gave up
waiting until a pass has ended`.

**Attempt to break it.** With 8,000 objects in two shards and an `audit_rate` of 20, twelve leaders
were each killed after five seconds, and a pass ended under the ninth. In one of two runs with every
disk emptied and terms of about three seconds, on a busy machine, the count of lost chunks stayed at
3,837 of 6,000 for nine terms. The cluster was never healthy meanwhile. These ran on a debug build.

**Cost.** One more change of the map for each leader, and a page of each key range that is audited
faster than `audit_rate`.

**Topic:** In the keeper and storage.
