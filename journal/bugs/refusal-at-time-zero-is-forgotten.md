# A bucket's record forgot a refusal whose stamp was zero

**How it showed.** The fuzz target `record` found a bucket that did not read the same once it had been written again.

**Cause.** [The note of a refusal](late-attempt-commits-after-a-definite-resend.md) added an optional stamp to that record. A stamp
of zero is left out when it is written, so it came back as none.

**Fix.** The field is an optional plain number, which keeps a zero. Its bytes are otherwise the same. No other new optional field is such a number.

**Test.** The fuzzer's input, which failed with `assertion failed: format::decode::<T>(&format::encode(&record))`, now passes.
`a_refusal_at_the_first_moment_is_not_forgotten` has its last two bytes, and was not run without the fix.

**Attempt to break it.** Only more fuzzing.

**Cost.** None.

**Topic:** In the catalog.
