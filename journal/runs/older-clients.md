# The clients of earlier releases against later servers

## `ef32bf44` and `195dfb0a`

Each commit's own suites ran once, unchanged, from a `git archive` copy. Its Python wheel was built from the same copy.
The server was a debug build of `c687a550`, with the six commits that end at `1d2e39a9` on top.

| Client | Go, with the CDK's driver | Python |
|---|---|---|
| `ef32bf44` | 96 passed, none failed | 297 passed, none failed |
| `195dfb0a` | 125 passed, none failed | 363 passed, none failed |

`ef32bf44`'s Python suite first ran with the newest fsspec, and 8 tests of how files close failed. The table has its run with the fsspec that it pins, 2026.9.0.
The Rust suites were not run, but each wheel has its commit's Rust library.

To repeat it, set `KEELHAUL_BIN` for `go test ./...` in `sdk/go` and `sdk/go/khblob`, and put that program on `PATH` for `pytest` in `sdk/python`.

## `5bd4df9f`

The servers were a release build of `05d994d3`, which paces bulk by default. The program on the `PATH` was a script that passed `cluster`, `serve` and the
servers' commands to that, and every other command to `5bd4df9f`'s own, so the older command line was tried too.

| Go, with the CDK's driver | Python |
|---|---|
| 142 passed, none failed | 588 passed, none failed |

Go's count leaves out the internal packages, which need no server. The Rust suite was not run.
