# A Python child that was forked during a transfer could hang for good

**How it showed.** About one child in a thousand never ended its first get, and ignored Ctrl-C.

**Cause.** The list of free pages has one lock for the whole process. A child inherited it locked, by a
thread that the child does not have.

**Fix.** Taking or giving a page only tries that lock, and turns to the allocator if it is held. It was
the only lock of the whole process in our own crates.

**Test.** `nothing_waits_for_a_lock_that_is_never_released` printed `it waits for the lock: Timeout`.
The script exits with 0.

**Attempt to break it.** 6,012 children were forked from a parent whose six threads were making
clients, getting and putting. They got, put or sent a file, with the parent's client or a new one.
None hung. One ended with an error, which was not recorded; its timeout was 3 s, and the machine's
load was above 100.

**Cost.** Threads that meet at the lock allocate or free a page instead, on servers too. `parking_lot`
and PyO3 each have a lock of the whole process as well. Neither has been seen to hang a child, and this
does not change them.

**Topic:** In the clients and commands.
