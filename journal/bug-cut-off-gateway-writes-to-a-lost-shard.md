# A gateway that is cut off confirms puts on a shard that an override has lost

**Status:** open. It is what is left of [a wider bug](bug-cut-off-gateway-writes-to-a-lost-bucket.md).

**How it showed.** A shard was added and given keys while one of the root's members was down. The other
two disks were emptied, and the override brought back the map from before. A gateway that was cut off
from the root then confirmed 10 of 32 puts that could not be read afterwards.

**Cause.** The root waits until every shard in its map has been told the new era. The new shard is not
in that map, and goes on serving the gateway that still has the later one.

**Fix.** The wider bug's fix does not reach it, and no other has been built. Nothing that is left of
the root names the shard. A shard could take keys only once every member of the root has the map that
names it, but none could then be added while a member is down, and an old disk would still forget it.

**Test.** `testing/known-bugs/promises/cut-off-gateway-writes-to-a-lost-shard.py`.
