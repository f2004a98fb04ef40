# fsspec's guards were missed on other routes to the same call

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A write that was held back was saved over a later one that had returned. | DuckDB's files were exempt from the refusal, its threads saw no transaction, and `pipe` and `open` did not look for a waiting block. | Only DuckDB's own move may replace its file. The others look. |
| `rm("out/*/", recursive=True)` removed files too. | The pattern lost its slash. | It matches only folders. |
| `fsspec.open("kh://b/NAME/", "wb")` replaced `NAME`. | fsspec strips the URL first. | The stripped path has a type that remembers the slash. |
| Behind a cache, `get` swapped files or left one out. | It ran fsspec's own, which caches nothing either. | It is passed on to ours. |
| A transaction raised `AlreadyExists` for its second file, with its first saved. | No commit covers two names. | It raises `OutcomeUnknown`, as `mv` does, and says how many are saved. |
| A recursive copy of pairs passed over a missing source. | fsspec ignores those by default. | It raises. |

**Cost.** None.

**Test.** `test_a_transaction_that_fails_after_it_has_saved_a_file_says_so`, `test_a_recursive_copy_of_pairs_fails_for_a_missing_source`,
`test_duckdb_neither_overtakes_a_transactions_write_nor_is_overtaken`, `test_no_write_overtakes_one_that_waits_for_its_block`, `test_a_pattern_with_a_last_slash_matches_only_folders`,
`test_a_urls_last_slash_is_not_lost_on_the_way_to_a_write` and `test_a_get_behind_a_cache_gives_each_object_its_own_file`.

**Topic:** In the clients and commands.
