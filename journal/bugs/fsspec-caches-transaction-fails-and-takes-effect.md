# A transaction of fsspec's `filecache` failed, and took effect

It was found in trying to break [another fix](fsspec-exclusive-open-behind-a-cache-replaces-an-object.md).

**How it showed.** A file that was written in the cache's transaction was saved when it was closed, and the transaction then raised
`RuntimeError`. So it was with `autocommit=False` and `commit`, behind `simplecache` too.

**Cause.** The cache ignores that the file is deferred, and uploads it at the end of its `with` block. It uploads it again at the commit,
which we refuse, since nothing there shows that the file is whole.

**Fix.** Opening a deferred file for writing behind either cache is refused.

**Test.** `test_a_caches_transaction_that_fails_saves_nothing` printed `assert ['bucket-1/a'] == []` for `filecache`. With the fix, nothing was saved
as text, compressed, behind two caches or after `start_transaction` either.

**Attempt to break it.** In a transaction of either cache, `"wb"`, `"ab"`, `"r+b"`, `pipe`, a mapping and a list of open files were refused with nothing saved.
But [every transaction of `simplecache` failed at its end](simplecache-transaction-fails-with-nothing-to-save.md), also one in which a file that was
opened before it had been saved.

**Cost.** Behind such a cache, a file with `autocommit=False` can no longer be written. Transactions with no cache are as they were.

**Topic:** In the clients and commands.
