# A version that had been read vanished in a rollback

**Found by** an independent test of the catalog. The guarantees had listed it as a limit.

**How it showed.** The members were cut off from the storage nodes. A put committed, got no answer, and was read. The shard then started on
old copies, served the version before, and was healthy.

**Cause.** Reads saw whatever Raft had committed, and only a note makes a loss noticeable.

**Fix.** Every member keeps the keys of the writes that are not known to be confirmed. A gateway's query that touches one gets no data,
and the gateway asks again in the queue of reads that wait for notes.

| Other ways, none of them built | Why not |
|---|---|
| Every read waits for the notes of all writes. | One write in flight as two storage domains fail would stop all reads of the shard, though a read needs only one copy. |
| The leader applies an entry only once it is confirmed. | The cluster map could not change while storage nodes are down. |
| The leader holds the answer back. | A gateway has two batches of reads in flight, so two readers of that name would stop all its others. |
| Only the leader knows the keys. | Its successor would have to withhold everything. |

A range's guard, and a bucket's state in a get or a list, are left out of the check. Purges and a feed's counter change them, and no
client sees them.

**Cost.** A read that comes between a commit and its note takes one more round trip and a log entry. If the note cannot be had, that name cannot be
read or listed until it can. A leader that has restarted since may not know the name, and then serves no reads meanwhile. Log entries and the
store's position have one more number, which older ones lack and need not have. The time has not been measured.

**Tests.** `p4_b_no_leader_shows_a_version_before_its_note_and_each_shows_the_other_names`, and
`p1_h_a_bucket_that_is_unconfirmed_is_neither_read_nor_cached_nor_written`.

**Topic:** In the catalog.
