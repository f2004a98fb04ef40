# The clients of `ef32bf44` and `195dfb0a` against a later server

Each commit's own suites ran once, unchanged, from a `git archive` copy. Its Python wheel was built from the same copy.
The server was a debug build of `c687a550`, with the six commits that end at `1d2e39a9` on top.

| Client | Go, with the CDK's driver | Python |
|---|---|---|
| `ef32bf44` | 96 passed, none failed | 297 passed, none failed |
| `195dfb0a` | 125 passed, none failed | 363 passed, none failed |

`ef32bf44`'s Python suite first ran with the newest fsspec, and 8 tests of how files close failed. The table has its run with the fsspec that it pins, 2026.9.0.
The Rust suites were not run, but each wheel has its commit's Rust library.

To repeat it, set `KEELHAUL_BIN` for `go test ./...` in `sdk/go` and `sdk/go/khblob`, and put that program on `PATH` for `pytest` in `sdk/python`.
