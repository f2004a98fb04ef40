# A catalog member holds more than its budget and its cache

**Status:** open. No fix has been tried.

**How it showed.** After 50,000 puts with large metadata, a member with a budget of 32 MiB and a
cache of 8 MiB had held 83 MiB. The test allows it 32 MiB more for the program. This is X20 of the
list of promises, against promise 73. A storage node's index was not measured.

**Cause.** It was not traced. The store's write buffers and the log's index are charged to neither
setting, and are the likely holders.

**Fix.** None yet. The fix that is left to try is to size those from `node.memory`, and charge them
to it.

**Test.** `testing/known-bugs/promises/member-outgrows-its-budget.py`, which is expected to fail.
