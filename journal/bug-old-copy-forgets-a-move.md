# An old copy of a shard forgets the move of a range

**Status:** open. It is what is left of [a wider bug](bug-cut-off-gateway-writes-to-a-lost-shard.md).

**How it showed.** A member of the root was copied, and a shard was added and given keys. Two of the
root's disks were then emptied, the third was put back on the copy, and the override was used. A gateway
that was cut off from the root confirmed 10 puts on the new shard which could not be read
afterwards. By reading, it is the same with a move's source on such copies, and with `resume-collection`.

**Cause.** Nothing that is left of the shard knows of the move. If the source is another shard than the
root, its guard and the map then disagree, and the status says that it does not serve its keys. The
forgotten shard still has its objects, but only a restore makes the catalog whole.

**Fix.** The wider bug's fix puts the move on every member's disk, which does not reach a copy from before.
The source could name the shard that it gave keys to. But when a cluster gets its second shard, the source
is the root itself, and the old copy then looks exactly like a cluster that never grew. To the new shard
and the gateway, it looks like any outage of the root. So a fix needs a lease, which would stop all writes
in each such outage, or a lasting list of the shards outside the catalog. Neither has been built.

**Test.** `testing/known-bugs/promises/old-copy-forgets-a-move.py`.
