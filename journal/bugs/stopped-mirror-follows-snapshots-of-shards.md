# A stopped mirror followed a source of several shards that had been put back

**Found by** an independent test of the mirror.

**How it showed.** The source was put back from snapshots of its running machines. Once its feed had been trimmed, the mirror replaced the only copies of later writes.

**Cause.** Its lineage had only the root's mark, and an idle root loses nothing. A feed that was trimmed just up to the cursor also took it without any test.

**Fix.** The lineage has a mark of every shard that has keys, and is tested whether or not the cursor has expired. An expired cursor now needs proof: a mark that is too old to test, or whose shard has gone, stops the mirror.

**What no mark shows.** A cluster that is resumed whole, with its memory and its connections, begins no new reign. [That cannot be told by reading](killed-mirror-follows-a-recent-snapshot.md#a-source-that-is-resumed-with-its-memory).

**Cost.** About 10 bytes in a place, and two small requests every 2 s, for each shard. A mirror needs `--forget` if it was stopped for longer than `feed_retention` while a shard was removed or had 256 leaders.

**Test.** `o_110_a_source_that_was_put_back_is_refused_though_its_root_has_lost_nothing`.

**Topic:** In the clients and commands.
