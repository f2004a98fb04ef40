# `cp` ended at a signal that was set to be ignored

**Found by** an independent test of the libraries and the command, as a lead.

**How it showed.** A script's background job ignores SIGINT. A Ctrl-C for its foreground cancelled `cp --live` all the same.

**Cause.** Linux keeps a blocked signal pending even if it is ignored. Downloads and `sync` put a handler in its place.

**Fix.** Both take only the signals that are not ignored. Servers still stop at either.

**Cost.** None. Tests that send SIGINT now reset it first, since they may run in the background themselves.

**Test.** `a_signal_that_is_ignored_ends_no_transfer`.

**Topic:** In the clients and commands.
