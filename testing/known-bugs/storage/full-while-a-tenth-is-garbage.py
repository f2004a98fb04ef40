"""Overwrites fail with StorageFull although the live data does not grow, and a tenth is garbage."""

import random
import time

from scene import Cluster, main, need, note

CAPACITY_MIB = 400
OVERWRITES = 170


def refusals(objects):
    farm = Cluster(
        "--storage=3", settings=[f"storage.capacity={CAPACITY_MIB}MiB", "keeper.grace=1s"]
    )
    need(farm.put("objects", [1 << 20] * objects, "--jobs=8"), "objects are saved")
    body, refused = random.randbytes(1 << 20), 0
    for _ in range(OVERWRITES):
        name = f"kh://bucket/objects/{random.randrange(objects):06}"
        done = farm.client("cp", "-", name, stdin=body)
        if b"storage is full" in done.stderr:
            refused += 1
            disks = [it for it in farm.report()["nodes"] if "live_bytes" in it]
            note(
                f"{done.stderr.decode().strip()}; live MiB: {[it['live_bytes'] >> 20 for it in disks]}"
            )
        time.sleep(0.25)
    note(
        f"{objects} MiB of objects on disks of {CAPACITY_MIB} MiB: {refused} of {OVERWRITES} overwrites refused"
    )
    farm.command("down", "--force")
    return refused


def scenario():
    need(refusals(300) == 0, "the control: at 75%, no overwrite is refused")
    return refusals(355) and "uploads fail with StorageFull on disks that are 89% full"


main(scenario)
