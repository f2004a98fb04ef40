# Refused uploads kept a full server full

**Found by** an independent test of the storage node.

**How it showed.** `keelhaul serve` had filled its disk. A refused `sync` of 100 MiB took 190 MiB more, so deletes made no room until `abandon_after` had passed.

**Cause.** The catalog is full before a storage node on the same disk is. It said `Unavailable`, so clients sent the bytes again and again, and each attempt left its chunks.

**Fix.** It says `StorageFull`, at which libraries and batches stop. An application that goes on trying by itself still leaves each attempt's bytes for `abandon_after`.

**Cost.** A write no longer waits for a shard that is full for only a moment.

**Test.** `p1_e_a_full_shard_refuses_new_objects_and_takes_what_frees_room`.

**Topic:** In the keeper and storage.
