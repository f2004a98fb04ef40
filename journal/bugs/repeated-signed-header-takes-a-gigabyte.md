# One forged S3 request allocated over a gigabyte

**How it showed.** A request of 60 KB that named one long header 15,000 times in `SignedHeaders`
took the front to 1,314 MiB. It needed only the name of an access key.

**Cause.** The text that is signed has a header's value once for each mention, and it was built
before anything checked the list.

**Fix.** A list that names a header twice, in any case, or names over 100, is refused before any
signature is worked out. That goes for the header and for the query.

**Test.** `test_s_8_a_header_that_is_signed_many_times_is_not_copied_as_often`, in
`testing/interop/test_memory.py`. Without the fix: `454709248 not less than 67108864`. The script
that first showed it, `repeated-signed-header-takes-a-gigabyte.py`, now exits with 0.

**Attempt to break it.** 43 forged requests named a header of 20 KB up to 9,000 times: in both
cases, with spaces, percent-encoded, in a second `SignedHeaders`, and in a query whose own name was
encoded or repeated. All were refused, and the front's peak was 36 MiB.

**Cost.** Each request's query is gone through twice more.

**Topic:** In gateways and the S3 front.
