# Every transaction of fsspec's `simplecache` failed at its end

It was found in trying to break [another fix](fsspec-caches-transaction-fails-and-takes-effect.md).

**How it showed.** A transaction raised `RuntimeError`, though a `put`, `copy`, `touch` or `rm` in it had taken effect.

**Cause.** It ends with a `put` of its deferred files even if there are none, and we refused that as a file which may not be whole.

**Fix.** A `put` of no files is not refused.

**Test.** `test_a_caches_transaction_that_defers_nothing_does_not_fail` printed `RuntimeError: a cached file is saved only by`.

**Attempt to break it.** The cases that showed it now succeed. Nineteen uses of a transaction were tried behind `simplecache`, `filecache` and two caches,
and none that raised had changed an object. A file that was opened before the transaction is still not saved if its block raises, or if it is only closed.
Behind two caches, `touch` raises `TypeError`, and saves nothing.

**Cost.** None.

**Topic:** In the clients and commands.
