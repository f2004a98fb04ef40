# The audit began again with each leader

**How it showed.** A pass needed 40 s, and the lead changed hands every 20 s. No pass ever ended. It
has no script.

**Cause.** The place of a pass was only in the leader's memory. A pass over a billion chunks takes
six days.

**Fix.** While a pass has found nothing, its place is saved in the cluster map, with the
incarnations that the storage nodes had when it began. A new leader goes on from there if those are
the same, and no chunk is known to be missing. A place counts only what has been checked, and not
what has been read. A pass that was taken up does not let a draining node go, nor vouch for a
restore, since those need one that began after them.

**Test.** `p1_h_a_new_leader_takes_up_the_audit_where_the_last_one_left_it` printed `no pass has
ended`.

**Attempt to break it.** With passes of 20 s and a leader that was killed every 14 s, two passes
ended in five terms. With terms of 9 s none did, at an `audit_rate` of 150: that is
[a bug of its own](audit-stands-still-in-short-terms.md). Every disk was then wiped in the middle of a pass, as the
leader was killed. No report was healthy, and all 3,000 chunks were listed as lost.

**Cost.** The map changes every five seconds at first, and then ever more rarely, while a pass lasts
longer than that. A pass that was taken up does not renew the figures of usage.

**Topic:** In the keeper and storage.
