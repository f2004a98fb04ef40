# AWS's CRT client could not upload in parts with a condition or a checksum

**Who found it, and how it showed.** An independent test of the SDKs for Java. An upload with `If-Match` got 501, and one with the
object's CRC32 got 400.

**Cause.** It repeats the condition on each part, and sends `full_object` in lower case.

**Fix.** A part may have the condition with which its upload began, since the completion tests that. The type may have any case.
Neither costs anything.

**Test.** `test_an_upload_as_the_crt_client_sends_it` in `testing/interop/test_multipart.py`.

**Topic:** In gateways and the S3 front.
