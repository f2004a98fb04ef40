# One open fsspec file gave bytes of two versions

**Found by** an independent test of the libraries.

**How it showed.** Behind `blockcache::`, and from `open_parquet_file` on an older fsspec, during an overwrite.

**Cause.** Both fetch ranges by name, and not through the open file. The block cache also kept one version's blocks for the next open.

**Fix.** The block cache fetches through the file, and drops a partial copy of another version. It reads the folder's index first: without that, two caches on one folder gave zeros. A file ignores the bytes that `open_parquet_file` brings.

**Cost.** `open_parquet_file` fetches its columns twice. `fs.open` does not.

**Test.** `test_p4_e_a_block_cache_does_not_mix_versions`, and `test_p4_e_a_parquet_file_that_is_fetched_ahead_is_of_one_version`, which failed on the oldest fsspec.

**Topic:** In the clients and commands.
