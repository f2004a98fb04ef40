"""A `.small` file that was cut short while its node was stopped still counts as good copies.

This is the scenario `large_files_cut_short_on_stopped_nodes` of testing/audit/disks.py, for the
other kind of file, as an interrupted copy to a new disk leaves it. The control is that scenario.
"""

import os
import signal

from scene import Cluster, main, need, note

DISKS = ["storage-0", "storage-1", "storage-2"]


def lost_by_cutting(suffix, size):
    farm = Cluster("--storage=3")
    need(farm.put("objects", [size] * 20), "objects are saved")
    for name in DISKS:
        need(farm.is_healthy(30), "the cluster is healthy")
        farm.stop(name, signal.SIGTERM)
        for path in farm.data(name).glob(f"*{suffix}"):
            os.truncate(path, 64 << 10)
        need(farm.start(name), "the node starts")
        farm.is_healthy(30)
        note(f"{suffix} files of {name} are cut short: {farm.summary()}")
    lost = sum(not farm.is_readable(name) for name in farm.names("objects"))
    note(f"{suffix}: {lost} of 20 objects are unreadable")
    farm.command("down", "--force")
    return lost


def scenario():
    need(
        lost_by_cutting(".heap", 400_000) == 0,
        "the control: heap files that are cut short are mended",
    )
    if lost := lost_by_cutting(".small", 20_000):
        return f"the cluster was healthy at every step, and {lost} saved objects are lost"
    return None


main(scenario)
