"""A file that is edited in place during `mv`, with its modification time kept, is saved torn and removed.

Tag editors do this when they are told to preserve times. The control is the same edit with the time
left to change.
"""

import os
import subprocess
import time

import scene


def move(cluster, name, keeps_time):
    relay, path = scene.Relay(cluster.addresses()[0], rate=8e6), cluster.work / name
    config = cluster.variant("relayed", gateways=[relay.address], discover=False)
    path.write_bytes(b"old" + bytes(24 << 20) + b"old")
    before = path.stat()
    with subprocess.Popen(
        [scene.KEELHAUL, "mv", path, "kh://b/", "--config", config], stderr=subprocess.DEVNULL
    ) as mv:
        time.sleep(1)
        with path.open("r+b") as file:
            file.write(b"new"), file.seek(-3, 2), file.write(b"new")
        if keeps_time:
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        mv.wait(60)
    ends = [scene.kh("cat", f"kh://b/{name}", f"--range={it}").stdout for it in ("0-2", "-3")]
    print(
        f"{name}: exit {mv.returncode}; the file {'stays' if path.exists() else 'is removed'}; the object's two ends are {ends}"
    )
    return path.exists()


def scenario(cluster):
    scene.need(move(cluster, "time-changed", False), "the control failed")
    if not move(cluster, "time-kept", True):
        return "mv saved a mix of the file's two states, and removed the edited file"


scene.main(scenario)
