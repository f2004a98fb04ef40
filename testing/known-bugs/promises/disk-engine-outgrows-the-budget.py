"""A storage node holds more than its budget, because its disk engine's buffers are outside it."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KEELHAUL = Path("target/release/keelhaul").absolute()
BUDGET_MIB = 32
WORKLOAD = """
name = "fill"
seed = 1
warmup = "0s"
duration = "6s"
clients = 1
connections_per_client = 4
keys = [{ name = "all", count = 400, prefill = false, popularity = "uniform", size = { uniform = ["100KiB", "600KiB"] } }]
class = [{ name = "put", keys = "all", op = "put", streams = 120 }]
"""


def cluster(verb, folder, *arguments):
    command = [KEELHAUL, "cluster", verb, folder, *arguments]
    return subprocess.run(command, check=True, capture_output=True).stdout


def resident_mib(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def growth_mib(folder):
    settings = [f"--set=storage.node.memory={BUDGET_MIB}MiB", "--set=keeper.grace=2s"]
    cluster("up", folder, "--detach", "--storage=3", "--gateways=1", *settings)
    nodes = json.loads(cluster("status", folder, "--json"))["nodes"]
    idle = {it["pid"]: resident_mib(it["pid"]) for it in nodes if it["role"] == "storage"}
    (folder / "fill.toml").write_text(WORKLOAD)
    environment = os.environ | {"KEELHAUL_CONFIG": str(folder / "client.toml")}
    growth = 0
    with subprocess.Popen([KEELHAUL, "bench", folder / "fill.toml"], env=environment) as load:
        while load.poll() is None:
            growth = max(growth, *(resident_mib(pid) - before for pid, before in idle.items()))
            time.sleep(0.02)
    return growth


with tempfile.TemporaryDirectory() as name:
    try:
        growth = growth_mib(Path(name))
    finally:
        cluster("down", name, "--force")
print(f"a storage node with a budget of {BUDGET_MIB} MiB grew by {growth} MiB")
sys.exit(int(growth > BUDGET_MIB))
