# A range move takes a catalog member past its budget (open)

**Status:** open. One fix was tried, and was not enough.

**How it showed.** In the attempt to break [the fix for a member's memory](bug-member-outgrows-its-budget.md),
a member with a budget of 32 MiB and a cache of 8 MiB held 94 MiB while a shard was added under load.
With no load it held 75 MiB. The test allows 72.

**Cause.** It is traced only in part. A move's files have 4 MiB each whatever the budget, and are
copied into responses, commands and log entries, none of which is charged. But under load the peak
has another cause, which is not known. It is in one member of the new shard, and comes late in the move.

**Fix.** None yet. Files of a quarter of a memtable, 512 KiB here, were tried on a debug build. With no
load the peak fell from 68 to 51 MiB, in one run each. With 64 writers it was 83 to 93 MiB, against 82
to 85 without the change, so the change was left out. What is left to try is to find what that member
holds, beginning with the deliveries of the source's log, and to charge it.

**Test.** `testing/known-bugs/promises/range-move-outgrows-a-members-budget.py`, which is expected to
fail. With 64 writers during the move, it is about 10 MiB over its limit.
