# A repeated copy passed its quota

**Found by** an independent test of live uploads.

**How it showed.** A copy of 500 MiB was interrupted and repeated with its key, and was saved under a quota of 100 MiB.

**Cause.** The dead attempt held the key's checkpoint, and only a checkpoint's bytes are counted. A copy cannot resume, so it never took that over.

**Fix.** It takes the checkpoint once it has passed it. If it did so at once, two copies with one key would fence each other for ever.

**Test.** `o_141_a_copy_that_is_repeated_counts_as_it_goes`.

**Topic:** In gateways and the S3 front.
