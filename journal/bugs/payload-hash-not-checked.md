# A body that failed its digest was saved

**How it showed.** With a URL for a prefix or a signature of version 2, a wrong
`x-amz-content-sha256` was ignored. So was a wrong `Content-MD5` on a completion or a policy, or in
a query.

**Cause.** The front left that hash to `s3s`, which checks it only for version 4. It checked the
digests of only four kinds of document.

**Fix.** The front reads every body itself, and checks every digest that a header or the query
gives. One that it could not check is refused.

**Test.** `test_p2_c_every_digest_is_checked_however_the_request_is_signed`, in
`testing/interop/test_refusals.py`. Without the fix: `200 != 400`. The script that first showed it,
`payload-hash-not-checked.py`, now exits with 0.

**Attempt to break it.** Wrong, empty, repeated and unknown digests were sent in headers, in the
query, in trailers and in forms, on puts, copies and completions. None was saved. The script is
right on the release program.

**Cost.** A hash that was ignored is now computed.

**Topic:** In gateways and the S3 front.
