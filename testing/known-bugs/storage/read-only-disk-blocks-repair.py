"""A storage node whose file system has turned read-only cannot read, and stops its groups' repair.

It needs root, a loop device, mkfs.ext4 and debugfs. The node gets a small ext4 disk with the usual
`errors=remount-ro`, and one damaged inode that has nothing to do with Keelhaul sets that off.
"""

import os
import shutil
import time

from scene import Cluster, main, mount, need, note, own_mounts, shell, until

SICK = "storage-0"
DEAD_AFTER_S = 4


def give_disk(farm):
    image, disk = farm.root / "disk.img", farm.root / "disk"
    with open(image, "wb") as file:
        file.truncate(512 << 20)
    shell("mkfs.ext4", "-q", image)
    shell("debugfs", "-w", "-R", "mkdir decoy", image)
    shell("debugfs", "-w", "-R", "clri decoy", image)
    mount(disk, "-o", "loop,errors=remount-ro", image)
    farm.stop(SICK)
    shutil.move(farm.data(SICK), disk / "data")
    farm.data(SICK).symlink_to(disk / "data")
    need(farm.start(SICK), "the node starts on its new disk")
    return disk


def turn_read_only(disk):
    os.path.exists(disk / "decoy")
    try:
        (disk / "probe").touch()
    except OSError as error:
        note(f"the disk of {SICK} now says: {error.strerror}")
        return
    need(False, "the disk turns read-only")


def is_mended(farm):
    report = farm.report()
    compared = not any("compared" in it or "no report" in it for it in report["problems"])
    return compared and report["under_replicated_chunks"] == 0 and report["moving_groups"] == 0


def scenario():
    farm = Cluster("--storage=5", settings=[f"keeper.dead_after={DEAD_AFTER_S}s"])
    disk = give_disk(farm)
    need(farm.put("old", [2000, 400_000] * 100), "objects are saved")
    need(farm.is_healthy(30), "the cluster is healthy")

    turn_read_only(disk)
    files = [it for it in (disk / "data").iterdir() if it.suffix in (".small", ".large", ".heap")]
    need(files and all(it.read_bytes() for it in files), "other programs can still read its files")
    need(farm.put("new", [2000] * 400), "objects are saved beside the sick disk")
    stuck = not until(lambda: is_mended(farm), 60, 3)
    note(farm.summary())
    failures = [it for it in farm.log("keeper-0", "keeper-1") if "repair failed" in it]
    note(f"the keepers logged {len(failures)} failed repairs, such as {failures[-1:]}")

    # The control: a node that is dead altogether is replaced at once.
    farm.stop(SICK)
    killed = time.monotonic()
    need(until(lambda: is_mended(farm), 35), "the cluster mends itself once the node is dead")
    note(f"mended {time.monotonic() - killed:.0f} s after the node was killed: {farm.summary()}")
    note(
        f"started again on the read-only disk, it serves: {farm.start(SICK)}; {farm.log(SICK)[-1:]}"
    )
    if stuck:
        return f"with dead_after = {DEAD_AFTER_S} s, no repair or move ended in 60 s beside a read-only disk"
    return None


own_mounts()
main(scenario)
