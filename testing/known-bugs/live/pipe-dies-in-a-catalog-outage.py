"""A plain pipe's upload is lost in an outage of the catalog that it used to outlast.

`cp -` is fed 512 KiB a second, with a timeout of 8 s, while the catalog is paused for 25 s. With --control, it is not.
"""

import os
import signal
import time

import scene

URL = "kh://b/master"


def play():
    cluster = scene.Cluster(gateways=1)
    pids = [] if scene.IS_CONTROL else [it["pid"] for it in cluster.nodes("catalog").values()]
    scene.feed(writer := scene.spawn("cp", "-", URL, "--timeout=8s"), bytes(31 << 20))
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        for _ in range(25):
            scene.feed(writer, bytes(512 << 10))
            time.sleep(1)
    except BrokenPipeError:
        return True, f"cp exited with {writer.wait()}: {scene.said(writer)}"
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    _, said = writer.communicate(timeout=40)
    return writer.returncode != 0, f"cp exited with {writer.returncode} {said}"


scene.main(play)
