# A storage node's disk engine is outside its memory budget

**Status:** open. No fix has been tried.

**How it showed.** Under 480 uploads of 100 to 600 KiB at a time, a storage node with a budget of 32
MiB grew by 41 to 45 MiB. This is what is left of X20 of the list of promises.

**Cause.** By reading, its buffers for small chunks and for the heap have fixed sizes, of about 56
MiB in all, and are charged to nothing.

**Fix.** None yet. The fix that is left to try is to size them from `node.memory`, and set them
aside from it. Beside [the index](bug-index-outgrows-the-budget.md), which may take half, that must
leave enough for connections and slots.

**Test.** `testing/known-bugs/promises/disk-engine-outgrows-the-budget.py`, which is expected to
fail.
