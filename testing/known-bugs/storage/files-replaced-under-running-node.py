"""An old copy of a storage node's folder is put back while the node runs, file by file.

Each file is copied beside its namesake and renamed over it, as rsync does. The node goes on writing,
reading and scrubbing through the handles of the files that have gone. The runbook's rule is kept:
the next disk is touched only when the report says that the cluster is healthy.
"""

import os
import shutil
import time

from scene import Cluster, main, need, note

DISKS = ["storage-0", "storage-1", "storage-2"]


def put_back(old, data):
    for path in old.iterdir():
        shutil.copy(path, data / ".part")
        os.rename(data / ".part", data / path.name)


def scenario():
    # The scrubber goes over every chunk several times a second, so it has every chance.
    farm = Cluster(
        "--storage=3", settings=["storage.scrub_pause=100ms", "storage.scrub_rate=1GB/s"]
    )
    need(farm.put("early", [2000, 400_000] * 5), "objects are saved")
    need(farm.is_healthy(30), "the cluster is healthy")
    time.sleep(2)
    for name in DISKS:
        shutil.copytree(farm.data(name), farm.root / name)
    need(farm.put("between", [2000, 400_000] * 5), "objects are saved")

    for name in DISKS:
        need(farm.is_healthy(30), "the cluster is healthy")
        pid = farm.pid(name)
        put_back(farm.root / name, farm.data(name))
        time.sleep(12)
        note(f"12 s after {name}'s files were replaced: {farm.summary()}")
        if farm.pid(name) != pid:
            note(f"{name} has stopped, as it should, and is started again")
            farm.start(name)
    need(farm.is_healthy(30), "the cluster is healthy")
    need(farm.put("later", [2000, 400_000] * 5), "objects are saved")
    need(farm.is_healthy(30), "the cluster is healthy")

    farm.command("down")
    farm.command("up", "--detach", within=15)
    lost = {
        it: sum(not farm.is_readable(name) for name in farm.names(it))
        for it in ["early", "between", "later"]
    }
    note(
        f"after a clean restart, so many of each ten objects are unreadable: {lost}; {farm.summary()}"
    )
    if any(lost.values()):
        return f"the cluster was healthy at every step, and {sum(lost.values())} saved objects are lost"
    return None


main(scenario)
