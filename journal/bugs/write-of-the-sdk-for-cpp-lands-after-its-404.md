# A write by AWS's SDK for C++ took effect after it was told `NoSuchBucket`

**Who found it, and how it showed.** An independent test of the front, with that SDK's headers. libcurl's resend got 404, the bucket was made, and the first sending then undid a newer put.

**Cause.** The key of a shared id keeps no refusal, since that would stop other workers for a day.

**Fix.** The mark of the request's second keeps it instead. Both sendings have that date, and a bucket's creation is answered two seconds after a refusal, so a later call has another.

**Cost.** A forked worker with the same id gets that 404 too if it signs in the same second, though the bucket's creation may be under way by then.

**Test.** `test_p2_e_what_libcurl_has_sent_before_is_not_applied_once_it_has_found_no_bucket` in `testing/interop/test_shared_ids.py`.

**Topic:** In gateways and the S3 front.
