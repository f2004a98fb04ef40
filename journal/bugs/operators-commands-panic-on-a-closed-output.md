# Operators' commands panicked if their output could not be written

**Status:** fixed.

**How it showed.** An independent test of the command closed the output of `serve`. By the same cause, `recover` or `apply` ended
half-way if its terminal or its log's disk failed.

**Cause.** `println!` panics.

**Fix.** What a command only tells goes through `say!` and `note!`, which ignore the error. A token, a status or a recovery's plan
that cannot be printed is an error. Clippy refuses `println!` in both crates.

**Cost.** None.

**Test.** `an_output_that_cannot_be_written_fails_only_the_commands_whose_result_it_is`.

**Topic:** In the clients and commands.
