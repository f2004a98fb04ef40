"""Promises 18, 29, 90 and 103: damage is mended, deleted chunks go, and health returns with no operator.

One sector in the table of a `.small` file becomes unreadable under a running node. The scrub finds
that, and repair replaces its chunks. One of those objects is then deleted.
The cluster should be healthy again, with a warning, as it is if the node starts on that same disk.

The control deletes nothing.
"""

# Takes about 120 s.

from scene import *

NODE = "storage-0"


def scenario():
    root = folder()
    disk = Disk(root / "disk")
    cluster = Cluster(
        "--storage=3", settings=["keeper.grace=1s", "storage.scrub_pause=3s"], root=root
    )
    cluster.give_disk(NODE, disk.image)
    need(cluster.is_healthy(30), "the cluster is healthy")
    need(cluster.put("first", [2000] * 20) and cluster.is_healthy(30), "the objects are saved")
    need(cluster.put("rest", [2000] * 200) and cluster.is_healthy(30), "the objects are saved")
    segment = min(cluster.data(NODE).glob("*.small"))
    disk.unreadable[disk.place_of(segment, 0) // Disk.SECTOR] = 1
    need(
        until(lambda: cluster.metrics(NODE)["storage_damage_found_total"], 30),
        "the damage is found",
    )
    need(cluster.is_healthy(90), "it is mended")

    if not CONTROL:
        need(cluster.client("rm", "kh://bucket/first/000003").returncode == 0, "one is deleted")
    time.sleep(10)
    if not cluster.is_healthy(100):
        return f"110 s after one delete: {cluster.summary()}"


main(scenario)
