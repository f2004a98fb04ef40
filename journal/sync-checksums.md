# `sync` compares checksums, and not times

`keelhaul sync` decides whether a file and an object of the same size differ by their checksums, and
not by their times. Its `--include` and `--exclude` patterns mean the same in any order.

**Status:** decided in the first version, and still in force.

## Why

A list gives each object's CRC-64, so `sync` reads a file of the same size and compares. Comparing
times would be faster, but an object's time is that of its upload by a gateway's clock, and an edit
that keeps size and time would be missed for ever. `--size-only` is for those who know better.
Patterns do not depend on their order, unlike the aws CLI's: there, `--exclude tmp --include '*.ts'`
selects nearly everything, which is the wrong way for `rm -r` to surprise someone.

**Topic:** Clients and the S3 front. Times would be faster, but can miss an edit for ever.
