# An fsspec write went on after its call had ended

**Found by** an independent test of the libraries.

**How it showed.** A `put` ran on after Ctrl-C, and replaced newer data. A write that raised `FSTimeoutError` took effect. `mv` raised `ConditionFailed` after it had replaced its destination.

**Cause.** fsspec runs a call's steps as tasks on its own thread, and nothing cancelled them. `mv` let the error of its delete out as it was.

**Fix.** A call owns its steps. Ctrl-C or a timeout cancels them, and waits until they have ended. After an error, those that have begun run to their end, and an unknown outcome among them is the call's. A write's timeout, and any error of a move that has copied, is `OutcomeUnknown`.

**Cost.** A call that fails waits for its other transfers.

**Test.** `test_a_write_does_not_outlast_its_call`, `test_a_call_that_fails_first_learns_how_its_other_writes_have_ended` and `test_a_move_that_has_written_does_not_fail_for_certain`.

**Topic:** In the clients and commands.
