# An fsspec transaction saved some writes at once, and others over them

**Found by** an independent test of the connectors.

**How it showed.** A failed transaction left `_SUCCESS` with no data. In one that ended well, `write_text` replaced a later `write_bytes`, and `mv` published an old file.

**Cause.** Only opened files were held back.

**Fix.** `pipe`, `write_bytes` and `touch` are held back too, in order. `put`, `copy`, `mv` and `rm` still act at once, as in fsspec's other file systems, and refuse a name that has a write waiting.

**Cost.** Piped bytes stay in memory until the transaction ends.

**Test.** `test_a_transaction_keeps_its_writes_back_and_in_order`.

**Topic:** In the clients and commands.
