# A range move took a catalog member past its budget

**How it showed.** In the attempt to break [the fix for a member's memory](member-outgrows-its-budget.md),
a member with a budget of 32 MiB and a cache of 8 MiB held 94 MiB while a shard was added under load.
With no load it held 75 MiB. The script allows 72.

**Cause.** Two sizes took no account of the budget. A move's files had 4 MiB each, and the leader that
receives one holds several copies: in the request, the log entry and a message for each follower.
And a leader's overlay kept the effects of its last 32 entries, however large. After the files, a move
delivers the writes that were made meanwhile, in pages of 1 MiB, so the overlay grew to 32 MiB. That is
why the peak came late, in one member, and only under load. It was found by reading, and confirmed by
each member's resident memory through a move, before and after the fix. No heap profile was taken.

**Fix.** The overlay forgets applied entries once it is larger than one of the member's buffers, and a
sixth buffer is set aside for it. A file is a quarter of a buffer, which is still 4 MiB from a budget
of 256 MiB. Smaller files alone had been tried before, and had not helped under load.

**Test.** `p5_l_a_member_stays_within_its_budget_during_the_deliveries_of_a_move`, which without the fix
printed "a member holds 42 MiB after 26 pages". With only its check of the file, it printed "a file has 4114 KiB".
The script passed unchanged three times, with peaks of 58 to 61 MiB, where it had had 78.

**Attempt to break it.** On a debug build, with budgets of 32 MiB and caches of 8, 200 writers saved 128,627
objects with 4.6 KB of name and metadata each, and a shard was added meanwhile. Beside them, 36 others raced
conditional puts on six names. No two of the 3,329 that succeeded were on one version, the list had every
object, and no member held more than 63 MiB.

**Since then.** The source's budget alone decided the size of a file. A member of 32 MiB held 75 MiB while a
shard of 256 MiB sent it a range. So before each delivery the mover now asks the destination what size it can
take, which costs one read, and a new field in its answer.
`p5_l_a_move_delivers_files_that_its_destination_has_the_memory_for` printed `the largest delivery has 1706 KiB`
while that answer was empty. The copies of the one delivery that is on its way are not charged. But there is only
ever one, no peer can leave it stalled, and its file is a 64th of the leader's budget, so it breaks no promise.

**A second attempt.** A shard of 256 MiB with 25,000 objects gave keys to one of 32 MiB under puts, and a member of
the destination was killed meanwhile. No member there held over 25 MiB. With members of the earlier version, which
name no size, the move ended too, and one held 52 MiB. Every object was right in each of the three runs.

**Cost.** Another sixteenth of a member's budget, and 16 MiB at most, is no longer there for connections.
After large writes, a leader more often reads a command's keys again on its own thread. Below 256 MiB, a
move makes more files and more commits: with 32 MiB, the script's move took about five times as long, in
one run each on a busy machine. No format changes.

**Topic:** In the catalog.
