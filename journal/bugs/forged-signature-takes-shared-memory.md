# A forged signature took the S3 front's shared memory

**How it showed.** Beside 20 requests with a signature of zeros for the service `sts`, honest puts
got `503 SlowDown` after 40 s.

**Cause.** A request counted as signed once `s3s` had asked for the secret. For that service, `s3s`
then reads the body before it checks the signature.

**Fix.** A document is read by the front, after its request has been let in. If `s3s` asks for any
body but a form's before that, the request is refused.

**Test.** `test_p6_b_no_body_is_read_to_check_a_signature_for_another_service`, in
`testing/interop/test_memory.py`. Without the fix: `b'HTTP/1.1 100' != b'HTTP/1.1 400'`. The script
that first showed it, `forged-signature-takes-shared-memory.py`, now exits with 0.

**Attempt to break it.** 120 forged puts and posts, for six services and five kinds of payload hash,
in the header and in the query, announced a body of 4 MB. Each was refused before the front asked
for its body.

**Cost.** None.

**Topic:** In gateways and the S3 front.
