# The repeat of a saved write failed once its bucket was deleted

**How it showed.** One gateway gave the repeat its result, and another said `BucketNotFound`.

**Cause.** A gateway that had not cached the bucket failed before it looked for the receipt. The
rules for beginning and aborting a multipart upload tested the closure first too.

**Fix.** A write falls back on the record of the former bucket, so only its range can say that it
has failed, and every rule looks for the receipt first. A put asks before it takes any bytes.

**Test.** `p3_e_a_gateway_that_never_knew_a_deleted_bucket_replays_its_writes`, which without the
fix printed "left: Err(BucketNotFound)". The script passes.

**Attempt to break it.** Every kind of S3 write with a key was repeated after its bucket's delete and a
restart, after a shard was added, and after the bucket was made again. Each got its first answer. The
script is right on the release program.

**Cost.** A write to a deleted bucket takes a commit and a read more to be refused.

**Topic:** In the catalog.
