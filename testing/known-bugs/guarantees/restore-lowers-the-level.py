"""A restore of the backup from before an upgrade takes the cluster's level back down.

The old program then passes the check of `cluster restart`, though it cannot start on the members' folders.
Right (promise 595): the level never falls. --control restores a backup from after the upgrade.
The debug build plays the next release.
"""
# Takes about 60 s.

import os

import scene
from scene import CONTROL, Cluster, main, must

scene.KEELHAUL = scene.ROOT / "target/debug/keelhaul"


def scenario(work):
    cluster = Cluster(work)
    cluster.healthy()
    before = cluster.back_up(work / "before")
    os.environ["KEELHAUL_REHEARSE"] = "1"
    must("cluster", "restart", cluster.dir)
    cluster.must("admin", "upgrade", "finish")
    level, after = cluster.status()["level"], cluster.back_up(work / "after")
    cluster.restore(after if CONTROL else before)
    restored = cluster.status()["level"]
    return restored < level, f"the level was {level}, and is {restored} after the restore"


main(scenario)
