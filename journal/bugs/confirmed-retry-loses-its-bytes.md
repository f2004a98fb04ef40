# A retry that an old copy had confirmed lost its bytes in a recovery

**Status:** fixed. [The archive](../archive-of-the-log.md) has since replaced the successions.

**Found by** the simulator, whose operator was then taught to [avoid the case](../simulating-rollbacks.md).

**How it showed.** A put committed, and its shard went back before any note had left. The copy confirmed the retry, which had chunks of its own, and collected
the first attempt's. The other folders were put back and recovered. The object then had the first attempt's record, and no bytes.

**Cause.** That chunks are orphans is proven for only one history of a shard. A recovery may take the other.

**Fix.** The keeper leaves a succession before it frees the orphans of a name that has an object. The load takes it if
any chunk of the salvaged record is among them, and it is a later version or has the same size and checksum. The retry may have resumed, so the first chunk alone would not do.

We considered sparing orphans after a cold opening until every witness has been heard. But no witness may ever know of the first attempt.

**What is left.** If those bytes were collected before the retry came, nothing but the folders that were given up has its record. The plan says that confirmed
writes are lost, and the status names the object. Dropping such records instead would also hide real losses, as when a restore is undone after collection was resumed.
`testing/known-bugs/guarantees/retry-after-collection-is-recovered-with-no-bytes.py` shows it.

**Why that stays.** This is an argument, and no attempt was made in code. When the old copy collects the first attempt, every node that runs is as it would be had that attempt
never committed. Its bytes must then go, or no abandoned upload could be collected. The retry is after that an ordinary write of a new name, of which only that copy has the record.
So to keep it is to keep a new name through a recovery that gives up the only folders that have it. That takes a second, lasting record of every write outside its shard, or a
merge of both sets of folders. Neither is impossible, but each is a new design. Until then the operator can keep the object by recovering from the copy that served last.

**Cost.** One more read for each name that has orphans. If it has an object, also a confirmation, and its share of a page on two storage nodes.

**Test.** `p1_a_retry_that_an_old_copy_has_confirmed_keeps_its_bytes_if_the_first_attempt_is_salvaged`.

**Topic:** In the catalog.
