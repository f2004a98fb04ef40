# An S3 copy onto itself erased tags, or cut a newer put short

**Who found it, and how it showed.** An independent test of the front. Beside a tagging, 89 to 169 of 200 changes of
metadata erased the tags. `rclone touch` left 8 MiB of a newer put's 12. A delete by size got a false 412 beside a
tagging.

**Cause.** A copy was based on its source only if that had tags. Parts were based on the version that they read, though
their ranges were chosen for an earlier one.

**Fix.** A copy that keeps anything of its source is based on it, and is examined again if that changes, as is a delete
by size. Parts of the object itself are based on the version on which their upload began. Unless they had a condition or
a version, they may neither end short of it, nor come from two versions of one name.

**Cost.** To cut an object short by copying parts now takes `x-amz-copy-source-if-match`. A source that changes in each
of eight rounds gives 503. s3fs-fuse cannot send that header, which [was mended later](s3fs-cannot-shorten-a-file.md).

**Tests.** `Copies` in `testing/interop/test_one_commit.py`.

**Topic:** In gateways and the S3 front.
