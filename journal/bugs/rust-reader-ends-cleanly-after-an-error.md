# A Rust reader ended cleanly after its error

**Found by** the cases of `docs/spec/vectors/transfers.json`.

**How it showed.** A read from `into_reader` that was tried again after a timeout gave the end of the file.

**Cause.** The reader was made of a stream, which ends after its error.

**Fix.** The readers of downloads and follows repeat their error. A stream still ends after its own, as Rust's streams do.

**Cost.** None.

**Test.** `p4_d_the_reads_of_the_shared_table`.

**Topic:** In the clients and commands.
