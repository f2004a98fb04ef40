# A range move takes a catalog member past its budget (open)

**Status:** open. No fix has been tried.

**How it showed.** In the attempt to break [the fix for a member's memory](bug-member-outgrows-its-budget.md),
a member with a budget of 32 MiB and a cache of 8 MiB held 94 MiB while a shard was added under load.
With no load it held 75 MiB. The test allows 72.

**Cause.** It was not traced. A move's files have 4 MiB each whatever the budget. They are copied into
responses, commands and log entries, and none of those copies is charged.

**Fix.** None yet. The fix that is left to try is to size the files from `node.memory`, and charge them.

**Test.** `testing/known-bugs/promises/range-move-outgrows-a-members-budget.py`, which is expected to
fail. It does so by only a few MiB, and so may pass now and then.
