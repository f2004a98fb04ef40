# A cache's failed transaction saved some of its writes

**Found by** an independent test of the libraries.

**How it showed.** `touch`, `write_text` and `write_bytes` replaced the object though the block raised.

**Cause.** A cache passes those to the file system beneath, which is not in its transaction.

**Fix.** They are refused in one.

**Cost.** Such a job must write with no cache.

**Test.** `test_no_write_of_a_caches_failed_transaction_is_saved`.

**Topic:** In the clients and commands.
