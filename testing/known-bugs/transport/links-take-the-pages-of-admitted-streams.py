"""Links that are dialled after a gateway has filled with stalled streams leave no page for anyone.

Every client is `keelhaul bench`, with one tenant and no fault. A gateway of 32 MiB that has just
started admits 96 uploads of 1 MiB, whose sources pause for 15 s. Stalled uploads then take the rest
of its slots. Small gets begin, the 96 uploads go on, and the gateway dials its 24 storage nodes.
The control has the same load, but its links are open before the stalled streams come.
"""

import json
import os
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from scene import KEELHAUL, Cluster, NoScene, main, note, run

WORKLOAD = """
name = "links"
seed = 1
duration = "55s"
clients = 12
connections_per_client = 4

[[keys]]
name = "thumbs"
count = 300
prefill = true
size = { fixed = "10KiB" }

[[keys]]
name = "segments"
count = 60
prefill = true
size = { fixed = "1MiB" }

[[keys]]
name = "output"
count = 0
size = { fixed = "1MiB" }

[[class]]
name = "upload"
keys = "output"
op = "put"
streams = 2
stall = { chance = 1.0, after = "1KiB", for = "15s" }
active = ["0s", "6s"]

[[class]]
name = "stalled-upload"
keys = "output"
op = "put"
streams = 110
stall = { chance = 1.0, after = "1KiB", for = "forever" }
active = ["6s", "55s"]

[[class]]
name = "small-get"
keys = "thumbs"
op = "get"
streams = 2
rate = 1.0
active = ["12s", "55s"]

[[class]]
name = "warm"
keys = "segments"
op = "get"
streams = 2
active = ["0s", "1s"]
"""


def measure(farm):
    report = farm.top / "report.json"
    command = [KEELHAUL, "bench", farm.top / "links.toml", "--config", farm.config, "--no-prefill"]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([*command, "--json", report, "--without=warm"], **quiet) as bench:
        while bench.poll() is None:
            time.sleep(5)
            note(f"  % in pages, % in overhead, waiters: {farm.budget()}")
    classes = json.loads(report.read_text())["classes"]
    for name in ("small-get", "upload"):
        fields = ("ops", "errors", "cancelled", "p99_ms", "reasons")
        note(f"  {name}: { {it: classes[name].get(it) for it in fields} }"[:330])
    return classes["upload"]["ops"]


def scene(cleanup):
    farm = Cluster(cleanup, "--gateways=1", "--storage=24", "--gateway-memory=32MiB")
    (farm.top / "links.toml").write_text(WORKLOAD)
    farm.must(
        "bench", farm.top / "links.toml", "--only=small-get,warm", "--clients=1", "--duration=2s"
    )
    note("control: the links are open already")
    if (control := measure(farm)) < 90:
        raise NoScene("the control fails")
    os.kill(farm.nodes["gateway-0"]["pid"], signal.SIGKILL)
    time.sleep(1)
    if run("cluster", "start", farm.dir, "gateway-0").returncode:
        raise NoScene("the gateway does not start")
    farm.refresh()
    note("the gateway has just started")
    if (saved := measure(farm)) < 0.9 * control:
        return [f"{saved} admitted uploads were saved, against {control} in the control"]


main(scene)
