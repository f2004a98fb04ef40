# A completion kept the memory for its parts through its commit

**Found by** an independent reading of the gateway's fixes.

**How it showed.** While a shard could confirm nothing, each waiting completion of a multipart upload held 1.5 MiB that new requests could not have. Sixteen took 25 MiB, and now take 1.

**Cause.** The charge for reading many parts at once lasted until its function returned.

**Fix.** It is given back once the parts have been read.

**Cost.** None.

**Test.** `a_completion_does_not_keep_the_memory_for_its_parts_through_its_commit`.

**Topic:** In gateways and the S3 front.
