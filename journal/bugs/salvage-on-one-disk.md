# A large salvage could leave a shard on one disk

**Found by** an independent test of the operator's tools.

**How it showed.** With `--salvage stores`, one member's disk died before the load. No repeat could end, and the cluster stayed down.

**Cause.** Only members with exactly the best copy's last write set it aside, and one was enough. In a shard that is being written to, one member is often an unconfirmed write ahead.

**Fix.** With fewer than two holders, that shard's records go into the file.

**Cost.** Such a shard is salvaged and loaded at the file's speed. The latest copy that two members have would often do, if the notes show that it lacks no confirmed write. That was not built.

**Test.** `a_shard_that_only_one_member_has_is_not_left_on_that_disk`.

**Topic:** In the catalog.
