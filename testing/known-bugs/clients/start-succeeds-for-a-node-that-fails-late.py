"""`cluster start` exits with 0 for a node that has taken ten seconds over its folder, and then
refuses it. A lease on its damaged superblock stands for a slow disk."""

import fcntl
import os
import signal
import time
from pathlib import Path

from scene import kh, main, need


def scenario(cluster):
    def node():
        return cluster.nodes("storage")[0]

    def stops():
        deadline = time.monotonic() + 30
        while node().get("pid") and time.monotonic() < deadline:
            time.sleep(0.2)
        return not node().get("pid")

    os.kill(node()["pid"], signal.SIGKILL)
    need(stops(), "the node outlives its kill")
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(Path(node()["data_dir"]) / "superblock", "wb") as superblock:
        fcntl.fcntl(superblock, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        start = kh("cluster", "start", cluster.dir, node()["name"], within=120)
    need(stops(), "the node has not refused its folder")
    if start.returncode == 0:
        return "`cluster start` succeeded for a node that never served"


main(scenario)
