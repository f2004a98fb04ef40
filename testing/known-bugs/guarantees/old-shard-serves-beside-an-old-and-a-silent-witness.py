"""A cluster's only shard is put on old copies. Of the two storage nodes that noted its last writes, one is
on a copy as old, and the other is down. The shard serves what it has.

Promises 1 and 10. The nodes that run have the disks that a power cut at the time of the copies would leave.

Right: a read fails, or gives the later version. In the control that storage node keeps its disk.
"""

# Takes about 15 s.

import time

from scene import CONTROL, Cluster, main, until


def scenario(work):
    farm = Cluster(work)
    farm.put("kh://media/film", "earlier")
    time.sleep(2)
    farm.kill(("storage-2", "keeper"))
    copied = "catalog" if CONTROL else ("catalog", "storage-0")
    farm.snapshot(copied)
    for _ in range(5):
        farm.put("kh://media/film", "later")
    farm.kill("")
    farm.roll_back(copied)
    for node in farm.nodes(("catalog", "storage-0", "storage-2", "gateway")):
        farm.start(node["name"])
    film = until(lambda: farm.text("kh://media/film"), 15)
    return film == "earlier", f"the overwritten name reads {film}"


main(scenario)
