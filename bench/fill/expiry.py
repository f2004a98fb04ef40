#!/usr/bin/env python3
"""Times expiry, collection and recovery on a local cluster, and prints the figures as JSON.

beside   Objects that are due, spread evenly among young ones. They are empty.
churn    Objects of one chunk, from when they fall due until storage has none.
upgrade  The census of a catalog with no counts, and then the fill of a new rule's index.
recover  `keelhaul recover`, by its steps, and the audit that follows.
"""

import argparse
import json
import os
import re
import resource
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

WORKLOAD = """
name = "churn"
seed = 1
duration = "1s"
clients = 4
connections_per_client = 4
class = [{{ name = "get", keys = "all", op = "get", streams = 1, rate = 10.0 }}]
[[keys]]
name = "all"
count = {count}
prefill = true
popularity = "uniform"
size = {{ fixed = "128B" }}
"""
EXPIRED = "keelhaul_keeper_expired_objects_total"


class Cluster:
    def __init__(self, folder: Path, args: argparse.Namespace) -> None:
        self.folder, self.args = folder, args

    def run(self, *words: object) -> str:
        config = {**os.environ, "KEELHAUL_CONFIG": str(self.folder / "client.toml")}
        return subprocess.check_output([self.args.binary, *map(str, words)], env=config, text=True)

    def nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        nodes = json.loads(self.run("cluster", "status", self.folder, "--json"))["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def fill(self, flag: str) -> None:
        """Makes the cluster anew. A shard's members share its table files, which never change."""
        self.run("cluster", "down", self.folder)
        for node in self.nodes("storage") + self.nodes("catalog"):
            shutil.rmtree(node["data_dir"])
        program = self.args.binary.with_name("keelhaul-fill")
        firsts: dict[str, Path] = {}
        for member in self.nodes("catalog"):
            words = [f"--config=nodes/{member['name']}/config.toml", "--roster=roster.json", flag]
            shard = member["name"].rsplit("-", 1)[0]
            command = [program, f"--objects={0 if shard in firsts else self.args.objects}", *words]
            subprocess.run(command, cwd=self.folder, check=True, stdout=2)
            [current] = Path(member["data_dir"]).glob("*/CURRENT")
            first = firsts.setdefault(shard, current.parent)
            if first != current.parent:
                shutil.rmtree(current.parent)
                shutil.copytree(first, current.parent, copy_function=link_or_copy)
        began = time.monotonic()
        self.run("cluster", "up", self.folder, "--detach")
        print(json.dumps({"start_s": round(time.monotonic() - began, 1)}), flush=True)

    def meter(self, role: str, name: str) -> Callable[[], float]:
        urls = [node["metrics"] for node in self.nodes(role)]

        def read() -> float:
            text = "".join(urllib.request.urlopen(url).read().decode() for url in urls)
            return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))

        return read

    def cpu_seconds(self) -> dict[str, float]:
        seconds: dict[str, float] = {}
        for node in self.nodes():
            ticks = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split()[11:13]
            own = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
            seconds[node["role"]] = seconds.get(node["role"], 0) + own
        return seconds

    def time(self, **events: Callable[[], bool]) -> None:
        """Prints when each event came, and what all that cost."""
        began, before = time.monotonic(), self.cpu_seconds()
        figures: dict[str, float | None] = dict.fromkeys(events)
        while None in figures.values() and time.monotonic() < began + self.args.limit:
            time.sleep(0.2)
            for name, has_come in events.items():
                if figures[name] is None and has_come():
                    figures[name] = round(time.monotonic() - began, 1)
        cpu = {role: round(after - before[role], 1) for role, after in self.cpu_seconds().items()}
        print(json.dumps({"objects": self.args.objects, **figures, "cpu_s": cpu}), flush=True)


def link_or_copy(source: str, dest: str) -> None:
    if source.endswith(".sst"):
        os.link(source, dest)
    else:
        shutil.copy(source, dest)


def beside(cluster: Cluster) -> None:
    cluster.fill("--due-one-in=101")
    expired, due = cluster.meter("keeper", EXPIRED), -(-cluster.args.objects // 101)
    cluster.time(first_s=lambda: expired() > 0, expired_s=lambda: expired() >= due)
    left = json.loads(cluster.run("quota", "--json").splitlines()[0])["objects"]
    assert left == cluster.args.objects - due, f"{left} are left"


def churn(cluster: Cluster) -> None:
    workload, count = cluster.folder / "churn.toml", cluster.args.objects
    workload.write_text(WORKLOAD.format(count=count))
    cluster.run("mb", "kh://churn")
    cluster.run("admin", "expire", "kh://churn", "--after=30d")
    cluster.run("bench", workload, "--bucket=churn")
    expired = cluster.meter("keeper", EXPIRED)
    chunks = cluster.meter("storage", "keelhaul_storage_chunks")
    assert chunks() >= 2 * count
    cluster.run("admin", "expire", "kh://churn", "--after=1s")
    cluster.time(expired_s=lambda: expired() >= count, freed_s=lambda: chunks() == 0)


def upgrade(cluster: Cluster) -> None:
    cluster.fill("--uncounted")
    cluster.time(counted_s=lambda: '"counting":false' in cluster.run("quota", "--json"))
    expired = cluster.meter("keeper", EXPIRED)
    cluster.run("admin", "expire", "kh://filled", "--after=1s")
    cluster.time(indexed_and_expired_s=lambda: expired() >= cluster.args.objects)


def destroy_members(cluster: Cluster) -> None:
    """Once the archive has a snapshot of every shard."""
    status = [cluster.args.binary, "admin", "status", f"--config={cluster.folder}/client.toml"]
    archive = {"bytes": 0, "awaited": []}
    while archive["awaited"] or not archive["bytes"]:
        time.sleep(1)
        report = subprocess.run([*status, "--json"], capture_output=True, check=False)
        archive = json.loads(report.stdout)["archive"]
    cluster.run("cluster", "down", cluster.folder)
    for node in cluster.nodes("catalog"):
        shutil.rmtree(node["data_dir"])


def recover(cluster: Cluster) -> None:
    cluster.fill("--bucket=filled")
    if cluster.args.from_archive:
        destroy_members(cluster)
    began, cpu_before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    command = [cluster.args.binary, "recover", cluster.folder, "--yes"]
    command += [f"--salvage={cluster.args.salvage}"] if cluster.args.salvage else []
    figures = {}
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as recovery:
        for line in recovery.stderr or ():
            if step := re.match("retiring|salvaged|waiting|loaded", line):
                figures[f"{step[0]}_at_s"] = time.monotonic() - began
    assert recovery.returncode == 0
    figures["own_cpu_s"] = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_before
    figures |= {f"{role}_cpu_s": it for role, it in cluster.cpu_seconds().items()}
    figures["file_mb"] = sum(it.stat().st_size for it in cluster.folder.glob("salvage-*")) / 1e6
    print(json.dumps({name: round(it, 1) for name, it in figures.items()}), flush=True)
    status = [cluster.args.binary, "admin", "status", f"--config={cluster.folder}/client.toml"]
    cluster.time(
        healthy_s=lambda: not subprocess.run(status, capture_output=True, check=False).returncode
    )


def main() -> None:
    scenes = {scene.__name__: scene for scene in (beside, churn, upgrade, recover)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scene", choices=scenes)
    parser.add_argument("--objects", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--salvage", choices=["file", "stores"], help="for `recover`")
    parser.add_argument("--from-archive", action="store_true", help="likewise: destroy the members")
    parser.add_argument("--limit", type=float, default=600, help="seconds to wait at most")
    parser.add_argument("--dir", help="where to make the cluster's folder")
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.FIELD=VALUE")
    parser.add_argument(
        "--binary",
        type=lambda path: Path(path).resolve(),
        default="target/release/keelhaul",
        help="with keelhaul-fill beside it",
    )
    args = parser.parse_args()
    settings = ["keeper.grace=2s", "keeper.retry_window=10s", *args.set]
    shape = ["--gateways=1", "--storage=3", f"--catalog-shards={args.shards}"]
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        cluster = Cluster(Path(folder) / "cluster", args)
        try:
            flags = [f"--set={setting}" for setting in settings]
            cluster.run("cluster", "up", cluster.folder, "--detach", *shape, *flags)
            scenes[args.scene](cluster)
        finally:
            cluster.run("cluster", "down", cluster.folder)


if __name__ == "__main__":
    main()
