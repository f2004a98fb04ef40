# The Go client is written from the specification, in pure Go

The Go client shares no code with the Rust one, and is about as fast as the Rust command line. It
keeps counters and not a queue of frames, so its reader never waits for its writer, and it grants
credit only for pages of its own memory budget.

**Status:** decided in the first version, and still in force. [Bursts](bursts.md) have replaced its
gathering of blocks, and it now [judges gateways](peer-health.md) as the Rust client does.

`sdk/go` exists for Go programs, and as a test of the specification ([what it
found](specification-gaps.md)). These are the choices that were its own. Except for the checksum, no
alternative was built, so the reasons are arguments and not measurements.

## Speed

The target was half of the command line's bulk speed. `BenchmarkBulk` moves 128 MiB with each client
in turn, five times, through a local cluster of release binaries. There were two runs, on 32 cores
with a load average near 90 from other work. Each cell gives both runs, as the range of their five
transfers.

| Transfer | Go, MB/s | Rust command line, MB/s | Median ratio of Go to Rust |
|---|---|---|---|
| download | 823–934, 412–530 | 596–716, 340–400 | 1.31, 1.33 |
| upload from a file | 150–298, 206–266 | 163–187, 249–307 | 0.99, 0.88 |
| upload that cannot seek | 514–576, 211–235 | 377–419, 177–206 | 1.41, 1.15 |

Read this as "about the same", not as a win. The same case varies by over 2 times between runs. The
command line's time includes starting a process, and in the last row a real pipe, which the Go side
does not cross. Uploads wait on three synced copies. And `cp` can spread a large file over several
connections, which the Go client then could not (see below).

CRC-64/NVME is the one thing that would have missed the target. Both checksums of a block together
run at 552 MB/s with table lookups, which is how `hash/crc64` works, and at 12,200 MB/s with
`minio/crc64nvme`'s carry-less multiplication (`BenchmarkBothChecksums`, with and without
`-tags noasm`). That is Go assembly, so there is still no cgo.

## Frames are state, not a queue

A channel of frames to the writer is the usual Go shape, but it must be bounded, and then the reader
can block on it, which the specification forbids (T-40). So callers and the reader only change
counters under one lock, and the writer turns them into frames when the socket has room. `Send`
lends its blocks until the writer has copied them, which needs no reference counts. `crypto/tls`
makes a system call for each 16 KiB record, so a thin layer beneath it gathers a whole write of
128 KiB.

## Memory

Credit is granted only for pages taken from the budget. A transfer that holds nothing gets one page,
in its turn. It may have more only while the last quarter of the budget stays free. When anybody
goes short, the client goes through its transfers within 50 ms: a download unread for 250 ms is
cancelled and later fetched again, one whose gateway does not use its credit is asked to give it
back, and a `Writer` asks for a checkpoint. The block that an upload is filling is outside the
budget, on purpose: only the caller can complete it, so enough idle writers could otherwise hold
every page for ever (P5.g). `Reader` has no `WriteTo`, since a page lent to a blocked `Write` could
not be taken back.

## Parallel parts, and slow uploads

Both came later. `PutParallel` takes an `io.ReaderAt` and a size, where `Put` could have looked for
one by itself: a `Put` reads to the end of its source, and parts must be laid out in advance, so the
two differ on a file that grows. A failure before the completion is reported as definite even if a
part's outcome is unknown, since no part is visible. Its speed has not been measured.

To *gather* is to hold a slow upload's blocks back, so as to send several at once. The Rust client
gathered in its transport, and guessed from a stream's pace whether to wait, because its only timer
was shared by the connection. Here each upload has a goroutine that already keeps unsent blocks, so
it just sleeps until the oldest is 1.2 s old.

## Mistakes

- The timeout ran from the first failure until the next checkpoint. A `Writer` that lay idle between
  two gateway failures would have given up at the second at once. Time spent on the caller's source
  no longer counts, and bytes never sent before are progress.
- `context.AfterFunc` cancels a stream from another goroutine, a moment late. `cancel(); w.Close()`
  could have sent END, the frame that finishes the body, first, and committed. The context is now
  checked before END.
- A stream kept the empty tail of the slice of blocks that it had sent, and so their pages, which
  the budget had already counted as free. Gathering made those slices longer, and the test of 127
  stalled uploads went over its limit under the race detector. The heap there grew by 7.3 to 8.2 MB
  before the fix, and 4.2 to 5.4 after, with a budget of 4.2.
- Two traps of `io`: a lost connection is often `io.EOF`, which must not reach `errors.Is` in a
  download; and `io.ReadFull` reports a short last block with the same error that a truncated source
  returns, which would commit half a body.
- A `Put` whose answer was lost tried again from its file. If the file had changed meanwhile, the
  gateway refused the reused key, and the client reported a definite failure although the first
  attempt was saved. The outcome is now unknown (O-14).

## Can the tests fail?

Four defects were planted by hand, and each failed its test: no block check, a new key for each
attempt, never reporting an unknown outcome, and never dropping a stalled download (that one by
hanging).

**Topic:** Clients and the S3 front. It is about as fast as the Rust command line.
