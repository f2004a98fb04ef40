# The Go client dials all its connections, and counts streams that are about to open

Once its first connection is up, the Go client dials the rest. A connection counts as busier from
the moment that it is chosen. The price is that a light client holds four connections, as Rust's does, and not one.

**Status:** in force.

## The problem

Eight downloads of 256 MiB ran at about half of Rust's speed. The pool dialled only when no connection was
idle, and meanwhile gave every transfer to the one that it had. A transfer never moves, and one goroutine decrypts
for each connection.

## The measurements

The method is that of [downloads in ranges](downloads-in-ranges.md).

| | MB/s, each round |
|---|---|
| Rust | 2,697, 2,893, 2,725 |
| Go, before | 1,486, 1,450, 1,511 |
| Go, with all its connections | 2,489, **1,611**, 2,433 |

The bad round led to a second cause. Calls that start together all looked at the connections before any of
them had opened its stream. On five busy cores shared with the servers, `ss` showed a lopsided spread in four runs of eight.
Counting the choice itself left none, and took eight downloads of 64 MiB from 1,260 MB/s (1,088 to 1,421)
to 1,475 (1,382 to 1,583). That change was not timed on the idle machine.

In every one of those runs, one connection of the four carried nothing. Probably the driver's first call had made it look costly,
since a get counts as small until its head has come.

## What we left

A profile of the bulk path had nothing to mend: 23% AES, 10% copies and 13% checksums. Puts of 4 KiB and of 64 KiB
equal Rust's. Gets of 4 MiB have 0.8 of its speed, before and after. Gets of 4 KiB have 0.47, with a flat profile of
scheduling and garbage collection.

**Topic:** Speed. Eight downloads had shared one connection.
