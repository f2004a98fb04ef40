# A condition on a multipart upload was ignored

**How it showed.** minio-go and s3cmd send a large put's `If-None-Match` or `If-Match` with
`CreateMultipartUpload`. The object was overwritten, with no error.

**Cause.** The front had a list of the headers that an operation would not heed, and whatever was
not on it was ignored. So were conditions on multi-deletes, tags, parts and forms, and those that
were empty, weak or in a query.

**Fix.** The list is turned round: a write is refused if it has a condition, a range or a key that
its operation is not listed as heeding, or one that is empty, repeated or malformed. A condition
that begins an upload is honoured. It becomes the end of the upload's id, so that even a completion
that is repeated after the upload has ended has it.

**Test.** `test_a_condition_that_begins_an_upload_is_tested_when_it_completes`, in
`testing/interop/test_refusals.py`. Without the fix: `200 != 412`. For the rest,
`test_a_condition_is_refused_wherever_it_would_be_ignored_or_misread`: `200 not found in (400, 403,
501)`. The script that first showed it, `condition-on-multipart-upload-ignored.py`, now exits with
0.

**Attempt to break it.** The condition's suffix was cut from the upload's id and swapped for
another, the completion gave another condition, and a put came in between. None overwrote, and each
repeat got the same answer. Some fifty other conditions and ranges on [every kind of
write](../inherited-behaviour.md), most of which had been ignored, are now refused. The script is right
on the release program.

**Cost.** Such an upload's id is longer, and its condition fails only at the completion. A client
that sent a header which was ignored now gets `501`.

**Topic:** In gateways and the S3 front.
