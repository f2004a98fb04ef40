# A client command panicked if its standard error could not be written

**Found by** an independent test of the command.

**How it showed.** "Not found" exited with 101, and `cp -r --if-absent` died at its first line.

**Cause.** `eprintln!` panics.

**Fix.** `output::complain` ignores the error. A panic of a command's main task no longer waits for blocked threads either.

**Test.** `a_log_that_cannot_be_written_changes_no_outcome`.

**Topic:** In the clients and commands.
