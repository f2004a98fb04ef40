# A stranger could make the S3 front hold gigabytes

**How it showed.** Eight unsigned forms of 40,000 bytes, sent a byte at a time, made a front with 32
MiB grow by 1,314 MiB, for as long as they stayed. A query of 30,000 parameters cost 1.9 MiB.

**Cause.** `s3s` keeps what it reads as slices of the connection's buffers. The front counted the
slices' lengths, and not the buffers that they kept alive.

**Fix.** `s3s` no longer reads from the connection (`crates/s3/src/intake.rs`). It gets copies of a
form in pieces of 16 KiB, and a form with no signature is refused as soon as its fields have ended.
Whatever is read whole has a deadline. A form's fields may have 32 KiB, where they had 64. A query
may have 16 KiB and 100 parameters, and a preflight may name 100 headers.

**Test.** `test_s_8_a_form_that_comes_a_byte_at_a_time_costs_no_more_than_its_bytes`, in
`testing/interop/test_memory.py`. Without the fix: `67702784 not less than 16777216`. Also
`test_s_8_a_query_may_not_have_thousands_of_parameters`: `403 != 400`. The script that first showed
it, `stranger-exhausts-front-memory.py`, now exits with 0.

**Attempt to break it.** Strangers stalled 300 forms at a time, with the most fields, the longest
query and the longest boundary that fit. They cost up to 400 KiB each, which is more than the
guide's 256. The limits were lowered, and the same requests now cost under 50 KiB, or are refused.
The script is right on the release program.

**Cost.** A form is copied once more. A form or XML of any size ends with `RequestTimeout` if it
stops for 20 s, or is slower than 16 KiB a second for long.

**Topic:** In gateways and the S3 front.
