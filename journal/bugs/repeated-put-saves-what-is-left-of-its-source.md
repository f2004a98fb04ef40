# The repeat of a put saved only what was left of its source

**Found by** an independent test of the libraries.

**How it showed.** A put of an open file ended as unknown. The same call, made again, saved an empty object or the file's tail, in Go and Python. Python also saved an `mmap` from its position on.

**Cause.** A body begins at the source's position, and a failed call did not put that back.

**Fix.** After any error, a source that can seek goes back, and Go drains a `bytes.Buffer` only on success. Any other source is remembered weakly with its destination, and a repeat with it is refused. An `mmap` is a buffer. Rust's `put` takes its source by value, so it cannot be given one twice.

**What was set aside.** Comparing a repeat's first bytes with those of the failed call would see through a wrapper. But it passes the tail of any stream that repeats itself, such as zeros, and refuses a new run of an encoder.

**Cost.** A reader that is reset and used again for the same name is refused after a failure. A new wrapper around a pipe that has been read from is not recognised.

**Test.** The cases with `repeat_saved` in `docs/spec/vectors/transfers.json`, `TestABufferIsDrainedOnlyByAPutThatSucceeds` and `test_an_mmap_is_put_whole_wherever_its_position_is`.

**Topic:** In the clients and commands.
