# An fsspec transaction took in other threads' writes

**Found by** an independent test of the libraries.

**How it showed.** While one thread ran DuckDB in a transaction, another's `to_csv` returned and was never saved. A second transaction dropped the first one's files.

**Cause.** fsspec gives all threads one instance, and keeps the transaction in a field of it.

**Fix.** A transaction is kept in a context variable, and a forked child has none. One within another is refused. A thread of DuckDB's has no context, but DuckDB looks for its target on its caller's thread first, so a file joins the transaction that has looked for it. With no such sign, it joins only if the transaction's thread is the program's only one, or the instance is private. Otherwise the open is refused.

**What was set aside.** Letting every native thread join the one open transaction would still swallow another thread's `write_dataset` or bare `COPY`.

**Cost.** Another thread's open for writing is refused, unless it has the transaction's context or its own. At first it was saved at its close, but a test of the fix showed that a transaction with a pool then silently stopped being atomic. In a program with threads, `write_dataset` is refused while a transaction is open on the shared instance.

**Test.** `test_another_threads_write_is_not_in_a_transaction`, the two after it, and `test_duckdb_writes_in_the_transaction_of_its_own_caller`.

**Topic:** In the clients and commands.
