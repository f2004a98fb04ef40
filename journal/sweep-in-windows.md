# The sweep goes by windows of groups that fit its filter

Each window marks only its own groups' chunks, so the filter always has 16 bits for each. Every second window covers only
the latest uploads, and no rest lasts over an hour.

**Status:** in force.

## The problem

One Bloom filter held every chunk, in half of the keeper's memory. By arithmetic, at ten billion chunks it would
miss 98% of orphans, and the sweep would then rest for 58 days.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Windows of upload time | Their ends would have to be found by asking every node for counts, and a node counts by going through its index. |
| Slices by a hash of the chunk's id | They fit exactly, but each lists every disk again. We use them only within a group that is too large. |
| Sums for each slice of time, so that only slices that differ are marked | One scan would clear most of the cluster. But in 32 MiB a slice has 10,000 chunks, so a million scattered deletes during the scan would leave most of them in doubt. |
| **Runs of groups** | A survey already has their counts, and each disk is listed once in a pass. |

Every option reads the whole catalog for each window, so a pass's time grows with the square of the size, divided by the memory.
At 290,000 records a second, the one rate that we have measured, a window of ten billion takes ten hours. Shards are now
read side by side, by a gain that we have not measured. A keeper of 256 MiB needs 159 windows, and one of 8 GiB five. Hence the
windows of young uploads, where nearly all orphans are.

Uploads with checkpoints now have a filter of their own. Two lookups in one full filter had doubled its mistakes.

## Figures

`p2_f_one_pass_finds_99_percent_of_the_orphans_with_a_bit_of_memory_for_each_chunk` plants orphans by putting back old disks.

With 1,000 bytes for 8,000 chunks, one pass of 47 windows found 3,000 of 3,000 orphans. We have no figure from a larger cluster.

**Topic:** Failure, repair and collection. The sweep's filter had to hold every chunk of the cluster.
