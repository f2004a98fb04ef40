# The repeat of an S3 part can lack its checksum (open)

**Status:** open.

**How it showed.** An upload was begun with `x-amz-checksum-algorithm`, and a part was sent with an
`Idempotency-Key` and no checksum of its own. After the upload had ended, the part's repeat got the same
status and ETag, but no checksum header. It was found in trying to break
[the fix for repeats](bug-s3-repeat-gets-another-answer.md).

**Cause.** Not confirmed. It seems that only the upload's record names the algorithm, and that has gone.

**Fix.** None has been tried. The part's receipt could say which checksum its answer had.

**Test.** `testing/known-bugs/s3/repeated-part-lacks-its-checksum.py`, which is expected to fail.
