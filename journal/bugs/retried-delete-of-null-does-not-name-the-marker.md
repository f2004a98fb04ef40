# A retried delete of the version `null` lacked `x-amz-delete-marker`

**Who found it, and how it showed.** An independent test of the clients, which lost the answers to boto3's writes.

**Cause.** Each attempt looks for `null` anew. The retry found none or another, so it could not send the request whose receipt has the answer.

**Fix.** It asks what its key has saved (O-109). That answer now names the marker, and the right to delete is enough for it.

**Cost.** One more request for such a retry.

**Test.** `test_p3_a_a_retried_delete_of_null_says_whether_that_was_a_marker` in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
