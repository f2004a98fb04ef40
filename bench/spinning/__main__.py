"""Runs a workload on ten storage nodes that are throttled like spinning disks, and prints what each carried.

Run it from the repository's root. The default workload needs 14 GB in /dev/shm.
docs/design/storage.md has the figures.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

DISKS = [f"storage-{number}" for number in range(10)]
# As on a full disk of 16 TB.
SCRUBBING = 'scrub_rate = "13MB/s"\nscrub_pause = "1s"'
OPERATION = r'call="(\w+)" file="[\d.]*([a-z]+)\S* operations=(\d+)'


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.spinning", description=__doc__)
    parser.add_argument("--keelhaul", default="target/release/keelhaul")
    parser.add_argument("--workload", type=Path, default="bench/workloads/spinning.toml")
    parser.add_argument("--operations", type=int, default=120)
    parser.add_argument("--cache", default="256MiB", help="each node's page cache")
    parser.add_argument("--class", dest="kind", choices=["hdd", "ssd"], default="hdd")
    parser.add_argument("--ssds", type=int, default=3, help="further nodes, which keep the notes")
    return parser.parse_args()


class Cluster:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder = program, folder

    def run(self, verb: str, *arguments: str) -> str:
        command = [self.program, "cluster", verb, str(self.folder), *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def bench(self, *arguments: str | Path) -> subprocess.Popen[bytes]:
        config = self.folder / "client.toml"
        return subprocess.Popen([self.program, "bench", "--config", config, *arguments])

    def disks(self) -> list[dict[str, Any]]:
        return [
            it for it in json.loads(self.run("status", "--json"))["nodes"] if it["name"] in DISKS
        ]

    def classify(self, kind: str) -> None:
        self.run("down")
        path = self.folder / "topology.toml"
        names = "|".join(DISKS)
        path.write_text(
            re.sub(f'name = "({names})"', rf'\g<0>\nclass = "{kind}"', path.read_text())
        )
        self.run("up", "--detach")
        # Groups, all empty, move to the nodes of their class.
        time.sleep(8)

    def throttle(self, setting: str) -> None:
        for node in self.disks():
            path = self.folder / "nodes" / node["name"] / "config.toml"
            path.write_text(f"throttle = {setting}\n{SCRUBBING}\n{path.read_text()}")
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.3)
            self.run("start", node["name"])

    def counts(self) -> dict[str, float]:
        """The throttled nodes' metrics, as their means."""
        means: dict[str, float] = defaultdict(float)
        for node in self.disks():
            with urllib.request.urlopen(node["metrics"]) as reply:
                text = reply.read().decode()
            for name, value in re.findall(r"\nkeelhaul_storage_(\w+)_total (\S+)", text):
                means[name] += float(value) / len(DISKS)
            calls = re.findall(OPERATION, Path(node["log"]).read_text())
            for call, kind, count in calls:
                means[f"operations to {call} {kind}"] += int(count) / len(DISKS)
        return means


def measure(cluster: Cluster, chosen: argparse.Namespace) -> None:
    workload = tomllib.loads(chosen.workload.read_text())
    warmup, duration = (float(workload[name].removesuffix("s")) for name in ("warmup", "duration"))
    cluster.bench(chosen.workload, "--warmup", "0s", "--duration", "1s").wait()
    setting = f'{{ operations = {chosen.operations}, cache = "{chosen.cache}" }}'
    cluster.throttle(setting)
    with cluster.bench(chosen.workload, "--no-prefill"):
        time.sleep(warmup)
        before, began = cluster.counts(), time.monotonic()
        time.sleep(duration - 1)
        after, seconds = cluster.counts(), time.monotonic() - began
    rate = {name: (after[name] - before[name]) / seconds for name in after}
    print(
        f"Each disk was busy for {rate['disk_busy_seconds']:.0%} of the time. In a second it had:"
    )
    for name in "received", "sent", "scrubbed", "fetched":
        print(f"{rate[f'{name}_bytes'] / 1e6:7.2f} MB {name}")
    operations = sorted(name for name in rate if name.startswith("operations"))
    for name in "sealed_chunks", "reads", "cache_misses", *operations:
        print(f"{rate[name]:7.1f} {name.replace('_', ' ')}")


def main() -> None:
    chosen = options()
    os.environ["KEELHAUL_LOG"] = "info,keelhaul_storage::disk=debug"
    with tempfile.TemporaryDirectory(prefix="spinning-", dir="/dev/shm") as scratch:
        cluster = Cluster(chosen.keelhaul, Path(scratch) / "cluster")
        try:
            cluster.run("up", "--detach", "--storage", str(len(DISKS) + chosen.ssds))
            cluster.classify(chosen.kind)
            measure(cluster, chosen)
        finally:
            cluster.run("down")


main()
