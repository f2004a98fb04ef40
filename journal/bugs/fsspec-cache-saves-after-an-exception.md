# A file behind one of fsspec's caches was saved after an exception

**How it showed.** A block that wrote to `simplecache::kh://` raised, and its half was saved. It was one case
of [a wider bug](python-saves-after-an-exception-it-cannot-see.md). And a cache's own `open` with a
`compression` ended cleanly, and saved nothing.

**Cause.** `simplecache` and `filecache` write to a local file, and `put` it whenever it is closed. A codec
does not close it at all.

**Fix.** Our `put` sees when a cache is its caller. It then goes on only if the file's `with` block is ending
with no exception. If it refuses or fails, it removes the cache's copy, which readers would take for the
object. A codec that would leave a cached file open is refused.

**Test.** `test_p2_c_a_cached_file_is_saved_only_by_a_block_that_ends_well` failed for both caches, in both
modes. The script, unchanged, no longer lists `cache`.

**Attempt to break it.** Failed jobs wrote through each cache, with a codec, through two caches, a
`DirFileSystem` and an `ExitStack`, and none was saved. But `zip://` saved one, with or without a
cache, and a sound write through two caches now crashed. Both were mended. No file of the caller's
own was removed.

**Cost.** Through a cache, these now raise `RuntimeError`: a bare `close()`, which is how pandas writes, a text
file from the cache's own `open`, `open_files`, and a transaction. They need `with fsspec.open(...)`, or no
cache. The check knows fsspec's classes by name.

**Topic:** In the clients and commands.
