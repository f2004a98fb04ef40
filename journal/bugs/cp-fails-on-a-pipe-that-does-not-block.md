# The command failed on a pipe that does not block

**Found by** an independent test of the libraries and the command, as a lead.

**How it showed.** With `O_NONBLOCK` on its input, `cp -` failed as soon as the pipe was empty, and saved nothing. `cat` and `ls` failed when their output was full.

**Cause.** `EAGAIN` was taken for a failure. Any process that shares a pipe can set that flag.

**Fix.** They wait with `poll`, and leave the flag alone. The operators' progress lines and standard error do not wait. Python's `put` of such a file still raises, and saves nothing.

**Cost.** One more descriptor for a pipe.

**Test.** `pipes_that_do_not_block_are_waited_for`.

**Topic:** In the clients and commands.
