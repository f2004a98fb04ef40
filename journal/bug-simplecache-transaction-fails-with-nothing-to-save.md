# Every transaction of fsspec's `simplecache` failed at its end

It was found in trying to break [another fix](bug-fsspec-caches-transaction-fails-and-takes-effect.md).

**How it showed.** A transaction raised `RuntimeError`, though a `put`, `copy`, `touch` or `rm` in it had taken effect.

**Cause.** It ends with a `put` of its deferred files even if there are none, and we refused that as a file which may not be whole.

**Fix.** A `put` of no files is not refused.

**Test.** `test_a_caches_transaction_that_defers_nothing_does_not_fail` printed `RuntimeError: a cached file is saved only by`.

**Cost.** None.
