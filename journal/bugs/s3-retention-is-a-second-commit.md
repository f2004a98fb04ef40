# The front saved a version, and then its retention

**Who found it, and how it showed.** Independent tests of versions. A front that was killed in between left a version
unlocked. A retention below the bucket's default gave 500, and boto3's retries left five locked copies. A repeated copy
named a version that it had not copied.

**Cause.** A write could not carry a retention, and its answer did not name its source.

**Fix.** The front sends the retention and an upload's condition with the write, and takes the source's id from its
result. Reading a bucket's versioning waits for a pending change, and then gives 503.

**Cost.** None: it saves a commit.

**Tests.** `Versions` in `testing/interop/test_one_commit.py`.

**Topic:** In gateways and the S3 front.
