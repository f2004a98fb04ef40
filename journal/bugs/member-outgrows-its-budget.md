# A catalog member held more than its budget and its cache

**How it showed.** After 50,000 puts with large metadata, a member with a budget of 32 MiB and a
cache of 8 MiB had held 83 MiB. The test allows it 32 MiB more for the program. This is X20 of the
list of promises, against promise 73.

**Cause.** The store's four write buffers and the cached end of the log had 16 MiB each, whatever the
budget. With those made small, the member still crept from 52 to 73 MiB in 180,000 puts. That was the
C library's allocator, which RocksDB uses, and which kept freed buffers apart for each thread.

**Fix.** Each of the five buffers is a sixteenth of `node.memory`, up to 16 MiB, and is set aside from
the budget at the start. The allocator has two arenas, and gives large buffers straight back. With
those settings the same load held 55 MiB at most, and did not rise in its last 50,000 puts.

The rows that answer lists are charged too, until they have been sent. If the budget has no room, a
span is answered with 32 KiB of rows in place of 1 MiB, so nothing waits.

Two indexes grow with what is on the disk, and not with what peers leave stalled, and stay outside the
budget: the store's, at about 2 bytes for each object, and the log's, with a record for each entry.

**Test.** `p5_l_a_member_stays_within_its_budget_and_its_cache`, which without the fix printed "a
member holds 49 MiB". Without the charge for lists, its lists took a member to 134 MiB. With both, twelve runs
peaked at 38 MiB in writes, and 56 MiB in lists. Its first form had the lists first and one limit
for both, and failed once, by 1 MiB, on what the lists had just freed. The script passed unchanged.

**Attempt to break it.** Thirty lists at once took a member of 32 MiB to 151 MiB, since their rows
were not charged. That was mended, and the test now has lists too. On the release program, 171,648
puts then peaked at 59 MiB, thirty lists at 64, and a refill at 72. **While a range moved to a new
shard, a member held 94 MiB,** which is over the 72 that the script allowed. That has
[a fix of its own](range-move-outgrows-a-members-budget.md).

**Cost.** Five sixteenths of a member's budget, and 80 MiB at most, are no longer there for
connections. Below 256 MiB, it flushes and compacts more often. RocksDB's threads share two arenas.
Lists take more round trips while a member is short of memory.

**Topic:** In the catalog.
