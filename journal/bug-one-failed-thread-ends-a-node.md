# One thread that cannot start can end a node (open)

**Status:** open.

**How it showed.** In [the search that fails each system call once](../docs/testing/audit.md), about one
failure in sixty ended the process, nearly always that of a thread's start. Nothing was lost.

**Cause.** [The fix for a member's log](bug-no-thread-counts-as-damage.md) tries again only what the
member opens itself. The runtime and RocksDB start threads of their own, and give up at the first error.

**Fix.** None has been tried. The start of a node could be tried again as a whole.

**Test.** `testing/known-bugs/transport/one-failed-thread-ends-a-node.py`, which is expected to fail.
