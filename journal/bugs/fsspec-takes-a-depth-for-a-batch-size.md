# fsspec took a depth for the size of a batch

**Found by** an independent test of the libraries and the command, as a lead.

**How it showed.** `fs.rm(path, True, 1)` deleted at every depth. `copy` and `put` ignored such a depth too.

**Cause.** fsspec documents one order of parameters, gives its coroutines another, and passes the arguments straight on.

**Fix.** The blocking `rm`, `copy`, `put` and `put_file` name their later arguments by the documented order. Every override was compared with both orders, in 2025.2 and 2027.1. The others agree, or raise `TypeError`: `cat_ranges` at its fifth argument, and `du` and `get_file` at their fourth.

**Cost.** `batch_size` must be given by name.

**Test.** `test_arguments_are_taken_in_the_order_that_fsspec_documents`.

**Topic:** In the clients and commands.
