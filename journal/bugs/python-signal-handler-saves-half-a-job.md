# A Python writer that a signal's handler closed saved half a job

**How it showed.** A handler tidied up by closing the job's files, and the half that had been written replaced the
old object. It was listed with [a bug that cannot be mended](python-saves-after-an-exception-it-cannot-see.md),
but that proof did not cover it.

**Cause.** A handler runs on the job's own thread, in its context, and with no exception. So its `close` was taken for
the job's.

**Fix.** While a handler runs, the interpreter holds its arguments in a tuple: a number, and the frame that was
interrupted. `close` looks for such a tuple with one of its callers in it, and then aborts and raises. That also finds a
handler which has been replaced, or has dropped its arguments. A handler can still `commit()`, and can close a writer
that it has just opened itself.

**Test.** `test_p2_c_a_signals_handler_does_not_save_the_job_that_it_interrupts` printed `DID NOT RAISE RuntimeError`,
and found the old object replaced. `test_a_signals_handler_can_still_save` is its control. The tests have run on Python 3.11 to 3.13.

**Attempt to break it.** Plain and partial handlers, an alarm in a sleep, gzip, fsspec, asyncio and a timer of 2 kHz
saved no half job. But a handler that shared a decorator with the job was taken for the opener, and one that had only
queued its arguments made the job's own `close` fail. Both were mended, and each has a test. A later call of the handler
that opened a writer is usually refused, but counts as the opener if it interrupts the very same instruction.

After that mending, none of 18 ways to close from a handler saved, among them nested and chained handlers, and one
that both queued its arguments and closed. Five good jobs did save. Fifty tries to have a later call taken for the
opener were all refused.

**Cost.** A program that means to save what it has from a handler must call `commit()`. If something refers to a
frame that has gone on since the writer was opened, as a kept exception does, a `close` on the main thread searches the
heap once more.

**Topic:** In the clients and commands.
