# A thread that could not start counted as damage

**How it showed.** `pthread_create` failed once in two members, which set sound files aside, and the
shard waited for an operator.

**Cause.** Every panic of raft-engine at an opening was taken for damage, and it unwraps the
creation of its threads.

**Fix.** Only the engine's two complaints about missing entries count as damage. Any other panic is
a failure, and the member tries again. A thread that RocksDB cannot start was not covered by this fix: it throws
an exception that nothing can catch, and the process aborted. No file was harmed, and a restart
mended it. If that was the first of the threads that open its tables, RocksDB hung for ever on its own
lock, so it now opens them with one.

**Test.** `p1_a_no_call_of_a_start_costs_a_write_by_failing::thread`, which without the fix printed
"sound files count as damaged", and at the thread that hung, "gave up waiting until it serves or
stops". The script says "the members tried again, and serve".

**Attempt to break it.** The script passed on the release program. The audit's search failed the
first, the last and a middle start of each kind of thread, and no file counted as damaged. A thread
that the runtime or RocksDB cannot start still ends the process at the first failure, and a restart
then found every object. That has [since been fixed](one-failed-thread-ends-a-node.md).

**Cost.** A store with many tables opens more slowly.

**Topic:** In the catalog.
