# A resting live upload failed in an outage of storage

**Found by** an independent test of live uploads.

**How it showed.** Two of three storage nodes were down for 42 s while a writer rested. It timed out, and its pipe could not be read again.

**Cause.** [The check of replicas](followers-stall-beside-a-sound-upload.md) forced a seal that could not succeed, which ended the attempt and started the client's timeout.

**Fix.** The seal waits until a quorum of some group answers. Ignoring silent replicas would not do: the first node to return answers that it has lost the chunk.

**Cost.** Up to a second more before a lost chunk is written again.

**Test.** `l_a_a_resting_writer_outlasts_an_outage_of_storage_that_is_longer_than_its_timeout`, which failed without the fix.

**Topic:** In gateways and the S3 front.
