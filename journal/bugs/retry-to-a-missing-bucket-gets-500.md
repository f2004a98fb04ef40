# An SDK's retry got 500 for a missing bucket

**Who found it, and how it showed.** It was left over from [the kept refusal](delayed-s3-request-commits-after-a-definite-resend.md). The retry of a change of settings, or of a write
that names the version `null`, got 500 where its first attempt had got `NoSuchBucket`.

**Cause.** Neither sent the cluster a key, so nothing would have stopped an earlier attempt that arrived once the bucket was made.

**Fix.** A change of settings names its call when it reads the revision, and the root keeps the refusal for that (O-125). A write that names `null` uses its key up with a false condition.
To keep a change's refusal among the objects' receipts was rejected: nobody could then make a bucket private while that other shard was down.

**Cost.** Two more reads of the root for each change by an SDK. One that finds no bucket leaves a row for a day, and a creation just after it takes up to 3 s.

**What still gets 500, truthfully.** The retry of a change whose bucket was deleted, since its first attempt may have been made before that. And a retry by the SDK for C++, whose kept refusal would stop other workers for a day.

**Tests.** `test_p2_e_so_it_is_of_a_change_of_settings_and_of_a_write_that_names_null` and the next in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
