# One thread that could not start could end a node

**How it showed.** In [the search that fails each system call once](../runs/audits.md), about one
failure in sixty ended the process, nearly always that of a thread's start. Nothing was lost.

**Cause.** [The fix for a member's log](no-thread-counts-as-damage.md) tried again only what the
member opens itself. The runtime, RocksDB and jemalloc start threads of their own, and give up at the
first error. RocksDB throws an exception that Rust cannot catch.

**Fix.** The program has its own `pthread_create`, in front of the C library's, so one place serves
every role and library. It tries again for two seconds. After that it logs an error and returns the
failure, at once from then on, since a pool that has threads can do without another. A caller that
then panics or aborts ends the process with status 1, and a message that names the cause. jemalloc
goes round that function, so its thread is now started by `main`, with the same patience.

**Test.** `p1_a_no_call_of_a_start_costs_a_write_by_failing::thread` now fails every thread of a
member's start in turn, and no longer excuses a crash. Without the fix it printed "it has stopped".
`a_member_that_gets_no_more_threads_stops_with_a_clear_message` printed "thread 2". The script passed
unchanged. raft-engine no longer panics for one failed thread. It still reports a failed sync and
some damage by a panic, which the member catches, so the harnesses must still allow those.

**Attempt to break it.** In 192 starts of a debug build with failing threads, none hung or lost data.
Six ended with a message that blamed the data folder, so the cause is now named after any error.

**Cost.** Some `unsafe` code. A thread that asks for another may wait two seconds.

**Topic:** In the catalog.
