# A full shard stayed full after its keys had left

**Found by** an independent test of the catalog.

**How it showed.** A shard reached its `quota`, and half of its keys moved to a new one. Two minutes later it still refused every put.

**Cause.** RocksDB frees room only in compactions, which writes cause, and a full shard refuses writes.

**Fix.** A full member compacts its store whenever a key has changed. It goes one file's range at a time, so that it needs little room and delays no stop.

**Cost.** While a member is full, compaction may take a quarter of the time. The receipts of deleted objects still take room until they expire.

**Test.** `p1_e_a_full_shard_takes_objects_again_once_its_keys_have_gone`.

**Topic:** In the catalog.
