# A source that had started anew was refused for good

**Found by** an independent test of the libraries' fixes. Both cases had worked before those.

**How it showed.** After a failed put, Go refused a `bufio.Reader` that had been `Reset`, and Python a class whose `__aiter__` begins again.

**Cause.** A spent source was known only by its address.

**Fix.** A repeat is taken where it cannot be only the rest: the source had been read to its end, had given nothing, or is a `bufio.Reader` with another source beneath it.

**What failed.** We first let the bytes decide: the same first 4 KiB, and others where the first reading had stopped. An independent test of that saved the tail of a body that began with silence.
No test of the bytes can be sound, since any body is the rest of some longer one. Nor can the kind: aiohttp's stream makes a new iterator each time, and goes on where it was.

**An iterable that failed part-way** can be tried instead. Python's repeat first reads it through, and it must begin with what it gave before. The upload is a second pass, which must have the same size and checksum.
A source that only goes on has nothing left for that pass, however its bytes repeat.
One that had been read to its end still needs only the same size: an independent test showed that a checksum refused gzip, which has a date.

**Cost.** Such a repeat reads its source twice, and any iterable that is not an iterator costs a CRC. Go's readers have no way to be started again, so others that failed part-way stay refused.

**Test.** `TestAReaderThatCanBeResetIsRepeatedOnlyIfItStartsAnew` and `test_an_async_iterable_is_repeated_only_if_it_starts_anew`.

**Topic:** In the clients and commands.
