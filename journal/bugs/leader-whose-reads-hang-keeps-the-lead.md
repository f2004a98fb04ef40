# A leader whose disk answered no reads kept the lead

**How it showed.** Reads of its store hung while its log's syncs went on. Every read failed, and the
report never named it.

**Cause.** A hand-over was decided on syncs and round trips alone.

**Fix.** A read that has taken two seconds counts as a sync of its age does. So the leader hands
over, and the report says that its disk is too slow.

**Test.** `p1_f_a_leader_whose_reads_hang_hands_over`, which without the fix printed "gave up
waiting until the key is read". The script passes.

**Attempt to break it.** In a shard of five, the reads of two leaders in a row were made to hang,
twice over. Each was named, and three times reads worked again within 3 s. The fourth took 23 s:
that member had handed over once already, and waited out the 30 s between hand-overs.

**Since then.** That is as long as a client's timeout, so calls could fail. The spacing is there to keep a lead
from going round under load, and no longer holds a leader whose commits would take two seconds.
`p1_f_a_stuck_leader_hands_over_though_it_has_just_done_so` printed `it keeps the lead` without that.

**A second attempt.** In a shard of three, the disk of whoever led was frozen seven times in a row, a second apart,
under puts. The lead moved within 2.2 s each time, and then stayed put. All 554 saved objects were right. That froze
writes, and not reads. A lead that goes round under load was not tried.

**Cost.** A lock for each read from the disk, and for each step of a member. If load makes whoever leads that slow,
the lead can move every few seconds.

**Topic:** In the catalog.
