"""While the storage nodes are paused, an upload and a copy run many times longer than their timeouts.

Each attempt restarts the operation's clock. The control is a download, which gives up on time. The
run is cut short after 150 s, or after as many seconds as the first argument says.
"""

import os
import subprocess
import sys
import time

import scene


def scenario(cluster):
    limit = int(sys.argv[1]) if sys.argv[1:] else 150
    (cluster.work / "film").write_bytes(os.urandom(5 << 20))
    scene.must("cp", cluster.work / "film", "kh://b/film")
    commands = {
        "download": (30, ["kh://b/film", "out"]),
        "upload": (30, ["film", "kh://b/new"]),
        "copy": (30, ["kh://b/film", "kh://b/copy"]),
        "hasty copy": (5, ["kh://b/film", "kh://b/hasty", "--timeout=5s"]),
    }
    took = {}
    with cluster.paused("storage"):
        options = {"cwd": cluster.work, "stderr": subprocess.DEVNULL}
        runs = {
            label: subprocess.Popen([scene.KEELHAUL, "cp", *it], **options)
            for label, (_, it) in commands.items()
        }
        began = time.monotonic()
        while len(took) < len(runs) and time.monotonic() - began < limit:
            time.sleep(0.2)
            for label, process in runs.items():
                if process.poll() is not None:
                    took.setdefault(label, time.monotonic() - began)
        [(it.kill(), it.wait()) for it in runs.values()]
    for label, (timeout, _) in commands.items():
        ending = (
            f"gave up after {took[label]:.0f} s"
            if label in took
            else f"was still running after {limit} s"
        )
        print(f"{label}, with a timeout of {timeout} s: {ending}")
    scene.need(took.get("download", limit) < 45, "the control failed")
    if late := [
        label
        for label, (timeout, _) in commands.items()
        if took.get(label, limit) > 2 * timeout + 30
    ]:
        return f"{late} made no progress, and did not give up"


scene.main(scenario, gateways=2)
