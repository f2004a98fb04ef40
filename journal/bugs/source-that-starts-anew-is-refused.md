# A source that had started anew was refused for good

**Found by** an independent test of the libraries' fixes. Both cases had worked before those.

**How it showed.** After a failed put, Go refused a `bufio.Reader` that had been `Reset`, and Python a class whose `__aiter__` begins again.

**Cause.** A spent source was known only by its address.

**Fix.** Its kind must allow a new start: it has `Reset`, or is not its own iterator. That alone is no proof, since aiohttp's stream is such an iterable and goes on where it was.
So its bytes must show it too. The repeat begins with the same 4 KiB, and has other bytes where the first reading stopped. A source that had reached its end has no rest to be taken for the whole.

**What was set aside.** Comparing only the first bytes would save the tail of a body of zeros.

**Cost.** A body that repeats itself is still refused after a failure part-way. One that was not reset passes if its first bytes come again exactly where it stopped, and not at twice that distance.

**Test.** `TestAReaderThatCanBeResetIsRepeatedOnlyIfItStartsAnew` and `test_an_async_iterable_is_repeated_only_if_it_starts_anew`.

**Topic:** In the clients and commands.
