# An upload missed an edit that moved none of its file's times

**How it showed.** This is what was left of [the edit that kept its
time](edit-that-keeps-the-mtime-is-lost-by-mv.md). On a file system in memory, a store through a
mapping moves no time. Nor was an edit seen if its time was put back and the file gained or lost a link
meanwhile. The object then mixed two states.

**Cause.** An upload judged its file by its size and times. Standard input that had been read from, and
an open file in Python's `put`, were not judged at all.

**Fix.** Every file is read a second time before the commit, and must have the checksum of what was sent.
If two passes agree, they show the file as it was at the moment between them. In Rust that is
`Source::confirm`. The sync of a file that had just been written is gone. Size and times are still
compared, since they also show a writer that has only paused.

**Test.** With no second pass, `p2_c_an_edit_that_no_time_shows_is_not_saved` printed ``called
`Result::unwrap_err()` on an `Ok` value``, `TestP2cAnEditThatMovesNoTimeIsNotSaved` printed `a file of 100
bytes: <nil>`, and `test_p2_c_an_edit_that_moves_no_time_is_not_saved_torn` printed `assert 435 <= 1`. The
script exits with 0.

**Attempt to break it.** Files of 200 KB, 9 MiB and 130 MiB in memory were edited through a mapping
all the while, and sent in eleven ways, from the commands, Python, fsspec, Go and its CDK. Only Go's
`Put` of an `io.SectionReader` saved a mix. And Python's `put` falsely refused a decoder that passes
its file's attributes on. Both were mended, and pass now. No file that was left alone was refused.

**Cost.** Each file is read twice, and `mv` reads it three times. With a debug build on a busy machine,
`cp` of 256 MiB from the page cache took 0.62 s of CPU in place of 0.53 s, and 2,000 files of 4 KiB took
0.44 s in place of 0.37 s (medians of three). A file that has left the cache costs a second pass over
its disk, which was not measured. If that takes over five minutes, the parts of a parallel put expire, and the file is
sent again in one stream. A byte that is changed and changed back between its two readings, with no
time moved, is not seen.

**Why neither is a bug.** Parts that have expired make the completion fail for certain, with `UploadNotFound`, and the
plain put that follows holds its stream open while it reads again. So that costs time, and never the answer. This
comes from a reading, and no such run was made. And no reader can see a change that leaves no trace in the file's bytes,
size or times.

**Topic:** In the clients and commands.
