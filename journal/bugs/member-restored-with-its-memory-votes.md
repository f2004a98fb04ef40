# A member that was restored with its memory voted with an old log

**How it showed.** One member of three was stopped with SIGSTOP, as the snapshot, and a second process
went on from a copy of its folder. That one and another member saved 20 writes, and were killed. The
stopped process was continued, elected a leader with the third member, and the writes were gone. This
is X5 of the list of promises, against promise 10.

**Cause.** A member [rejoins](../rejoin-term.md) only when it starts, and this one did not know that it had.

**Fix.** Each run of a member counts the messages that it gets from each other member, and says the
count ahead of all that it sends. It is told in turn the highest that the other has heard. No
connection outlasts a snapshot, and the count rises only by messages that come after that telling,
so it cannot catch up by itself. A member whose count is too low, or whose run has had a successor, is
ignored. When it is told, it sets its files aside and is refilled. Rejoining would not be enough: a
leader that was put back makes new entries in the term, and the places, of those that it forgot.

**What is left.** The member may meet only others that have not heard from it since the snapshot,
because they were cut off or put back too. They and it then hold, bit for bit, what they would hold
had it only been paused while the rest died, and in that case they must serve. So no fix is possible
among the members. [A gateway notices](old-shard-goes-unnoticed.md) the loss, as it does for old
disks. A member that has restarted has forgotten the counts, and so is one of those others.

**Test.** `p1_b_a_member_that_comes_back_with_its_memory_does_not_vote_with_an_old_log`, which without
the fix printed "saved writes are missing" in one run, and gave up waiting in another. It puts back a
run that has had a successor. A run that is put back on itself takes a real snapshot, so that has only
the unit test `a_run_that_has_gone_back_is_ignored_however_much_it_sends_and_is_told`.

**Attempt to break it.** Under writes, a leader or a follower of three was frozen, and a twin at its
address went on from a copy of its folder. The frozen one then came back: to both others, or only to
one that had been cut off, while the third was paused or killed. In six rounds none of 6,665 writes
was lost, no read was stale, and the shard ended healthy. In 108 kills, wipes, pauses and one-way
cuts, some after an upgrade, no sound member was told that it had gone back. A run that is put back
on itself was not tried.

**Cost.** About 45 bytes more in each write between members. A restored member is refilled whole. If
most members are put back on snapshots of different moments, the shard may wait for an operator.

**Topic:** In the catalog.
