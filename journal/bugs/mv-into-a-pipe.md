# `mv` to a pipe removed its source

**Found by** an independent test of the command.

**How it showed.** The object was gone, though nobody had read a byte.

**Cause.** Only `-` was refused.

**Fix.** A move goes only to an object or a regular file.

**Test.** `nothing_is_moved_to_what_keeps_no_bytes`. `a_move_keeps_a_source_that_was_replaced_meanwhile` held its move up with such a
pipe, and now does so with a link that stands still.

**Topic:** In the clients and commands.
