# fsspec's exclusive open behind a cache replaced an object

It was found in trying to break [another fix](fsspec-exclusive-open-ignores-its-keys-result.md).

**How it showed.** `fsspec.open("simplecache::kh://media/a", "xb")` replaced a saved object, and reported success. So did `filecache`.

**Cause.** Such a cache opens its own local file with the mode, and later uploads that with a plain `put`.

**Fix.** The upload of a cached file that was opened with `"x"` has the condition that the name is absent.

**Test.** Both cases of `test_an_exclusive_open_behind_a_cache_replaces_nothing` printed `DID NOT RAISE FileExistsError`. With the fix, the object was also
kept as text, compressed, with a key, behind two caches, and with a `DirFileSystem` above or below the cache.

**Attempt to break it.** It held for both caches, through `fsspec.open` and the cache's own `open`: as text, with `"x+b"`, with no bytes and with 9 MB,
and repeated. `"wb"` still replaces, and `open_files` is refused with nothing saved. But [a cache's transaction failed and took effect](fsspec-caches-transaction-fails-and-takes-effect.md).

**Cost.** A name that is taken is reported at the end of the `with` block. A cache that has a copy of its own still refuses at once, even
the resend of a key.

**Topic:** In the clients and commands.
