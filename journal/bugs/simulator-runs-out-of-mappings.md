# The simulator crashed in a history with very many restarts

**How it showed.** Seed 1798860409801 has a thousand power cuts of every node. After 823 the simulator panicked with `memory for a
stack: Cannot allocate memory`.

**Cause.** Each simulated thread borrows its thread-local storage from a real one. That storage lies in the real thread's stack, and
can never be freed, since `parking_lot` may still point into it. A stack from the C library takes two mappings, and Linux allows a
process 65,530.

**Fix.** Those stacks are cut from one mapping for each 256, with no guard pages.

**Test.** `threads_that_have_ended_leave_next_to_no_mappings` printed `48 mappings, and then 6048`. The seed now passes.

**Attempt to break it.** Only read. The stacks without guard pages belong to threads that only
sleep.

**Cost.** None. What a killed node had allocated is still never freed, so that seed takes 5 GB.

**Topic:** In the tests.
