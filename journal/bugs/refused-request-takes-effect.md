# An S3 request that was refused had taken effect

**How it showed.** A form with an empty or relative redirect got `400` and replaced its object.
`CreateBucket` with `public-read` got `403` and made the bucket.

**Cause.** Each had a second step that could fail after the first had committed.

**Fix.** A form's redirect is checked before its put. The rights to publish a bucket are tried
before it is made, and if its ACL fails even so, the answer is a `500` that says what was done. A
multi-delete, which could fail whole after deleting some objects, now does so only if it found the
bucket for none.

**Test.** `test_a_form_does_all_that_it_says_or_nothing`, in `testing/interop/test_refusals.py`.
Without the fix: `a has other bytes`. And
`test_p2_a_bucket_that_could_not_be_published_is_not_made`: `ClientError not raised`. And
`test_p2_a_multi_delete_that_loses_its_bucket_midway_says_what_it_deleted`: `404 != 200`. The script that first showed it, `refused-request-takes-effect.py`,
now exits with 0.

**Attempt to break it.** Forms with a relative `redirect`, with a control character in their
redirect, and with each kind of field that is refused all left the old object. Buckets were made
with seven sets of grants and eight kinds of ACL header, and none that was refused existed.
Multi-deletes with a bad or forbidden entry, and 40 that raced the delete of their bucket, never
failed whole after deleting something.

**Cost.** Making a public bucket takes two more reads.

**Topic:** In gateways and the S3 front.
