# An upload that caught up on a slow link could time out while it moved

**Found by** a test of [another fix](timeout-mixed-two-clocks.md) on overloaded cores.

**How it showed.** `p5_j_an_upload_that_is_interrupted_while_it_catches_up_goes_on` failed once with "waiting for credit".
In a trace of nine runs that passed, it had used nearly two of its three seconds. The failure itself was not traced, and those runs did not repeat it.

**Cause.** Time is allowed for sending bytes again whenever a block is seen to have left. But a wait may end because credit has come,
before the next block leaves, and the next wait counted from its own start. So a part of the catching up was charged to the timeout.

**Fix.** A wait that is answered while blocks are queued counts as catching up. One that is not answered still ends at the timeout.

**Test.** `p5_j_waits_that_are_answered_before_a_block_leaves_do_not_add_up`, which fails without the fix.

**What failed.** A first test caught up for 20 s with a timeout of 3 s, and passed without the fix too, so it went. The loss
seems to come only early in each attempt, where the trace showed about 0.7 s.

**What is left.** The time between the last look at the queue and the loss of a connection, at most half a second, is still charged.

**Cost.** None. The Go client was not examined for this.

**Topic:** In the clients and commands.
