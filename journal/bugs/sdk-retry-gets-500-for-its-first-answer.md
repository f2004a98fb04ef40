# An SDK's retry got 500 in place of its first answer, and a bucket could lack its lock

**Who found it, and how it showed.** An independent test of the clients lost the answer to boto3's creation of a locked bucket, and to its copy from
the version `null`. Each retry got 500. A front that died just after making the bucket left it with no lock.
A later independent test found that the retry of a part's copy got 404 or 412, if its source had changed.

**Cause.** The front made the bucket and then changed its settings, with no key, since a repeat could have published or locked a later bucket.
Each attempt at a copy or a tagging looks for `null` anew, so a retry could be another request, or find no version.

**Fix.** `CreateBucket` carries the lock and the ACL, and the root stores them with the bucket and its receipt. The keeper puts them in force if the gateway cannot.
A retry of a copy, a part's copy or a tagging that is refused asks what its key has saved (O-109), and answers with that.

**What is left.** Such a retry of a part's copy does not name its source's version.

**Cost.** Two fields in the protocol, which an older gateway ignores, so fronts are upgraded last. A refused retry makes one more request.

**Tests.** `test_p3_a_the_retry_that_makes_a_locked_or_public_bucket_gets_its_first_answer` and `test_the_retry_of_a_saved_write_that_names_null_is_not_refused`
in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
