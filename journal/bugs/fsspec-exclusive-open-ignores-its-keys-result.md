# fsspec's exclusive open called the resend of a saved write a failure

It was found in trying to break [another fix](late-attempt-commits-after-a-definite-resend.md).

**How it showed.** `fs.open(path, "xb", idempotency_key="k")` saved its object, and the same call again raised `FileExistsError`. One that
waited in a paused gateway also took effect after its resend had found no bucket.

**Cause.** It first looked whether the name exists, to tell early. That look knows nothing of the key, and the call's age was counted only from its end.

**Fix.** With a key there is no such look. The write's condition decides, as it always did in a race.

**Test.** `test_o_14_an_exclusive_open_with_a_key_gets_that_keys_result` printed `FileExistsError: [Errno 17] File exists`. In the scene with the
paused gateway, the earlier call now ends as unknown, with no effect, and its repeat succeeds.

**Attempt to break it.** Files of 0 bytes, 5 bytes and 9 MiB were written so as bytes, as text, compressed, in a transaction, in a `DirFileSystem` and behind
`blockcache`. Each resend succeeded with no new version, and other bytes or another key were refused. In 30 races of three keys, each sent twice, only
one key's two calls succeeded. But `simplecache` and `filecache` never reach this code. Behind them a resend still raises `FileExistsError` for the cache's own
copy, and where the cache has no copy, the mode `"xb"` [replaced an object](fsspec-exclusive-open-behind-a-cache-replaces-an-object.md).

**Cost.** With a key, a name that is taken is reported by a write or by `close`, and not by `open`. A folder of that name is no obstacle.

**Topic:** In the clients and commands.
