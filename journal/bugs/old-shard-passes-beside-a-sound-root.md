# A shard that went back with every storage node passed for sound, beside a root that had not

**Found by** an audit of the promises. An independent review saw that [the argument](../limits-of-any-design.md#every-disk-is-equally-old) for leaving it did not cover its own test.

**How it showed.** The second shard and all storage nodes were put on old copies, and the gateways restarted. Deleted objects were back, and the cluster was healthy.

**Cause.** Only storage nodes kept a shard's notes.

**Fix.** The members of the first three other shards keep them too, as [neighbours](../../docs/design/rollback.md#neighbours). They need no
leader of their own for that. They are told only of confirmed writes, and an opening judges their marks after it has replayed the tails, so
they stop no shard that has or gets back all its writes. They also cover a loss of which one note is on an old disk, and the others are silent.

At first `recover` did not read these notes. An independent test ran it on such a cluster before that had started, and a revoked token worked again.
It now does, as `p1_h_a_recovery_names_a_loss_that_only_the_neighbours_know_of` shows.

| Other ways, none of them built | Why not |
|---|---|
| Gateways or keepers write the marks as rows of the root. | A copy of the root that took such a write would outdate its latest folders. And the test kills the keepers first. |
| Neighbours count as witnesses. | An outage of one shard would stop others. |
| A write waits for a neighbour unless that is late. | It would close the last 0.4 s while neighbours are timely. But the first three shards would sync for every entry of all others. |

**What is left.** A cluster of one shard. Neighbours that are as old, or silent, until one returns. And writes of about the last 0.4 s, if nothing earlier is lost.

**Cost.** A leader has up to 15 more connections, and a neighbour up to five more syncs a second. A cold opening takes a second if a neighbour hangs.
The shard format is 4. Speed was not measured.

**Tests.** `p1_h_a_shard_that_goes_back_with_every_storage_node_is_stopped_by_the_root`, and
`p1_h_a_root_that_goes_back_with_every_storage_node_is_stopped_by_one_member_of_another_shard`.

**Topic:** In the catalog.
