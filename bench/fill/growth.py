#!/usr/bin/env python3
"""Measures what should not grow with a cluster, on a local one, and prints the figures as JSON.

map      The CPU that a change of the map costs each role, and the p99 of small gets beside such changes.
watchers The CPU that a put costs the gateway and the catalog, alone and beside idle watchers.
lists    The same for a list of a folder of ten names, at a rate that stands out from idling.
layouts  For five ways of naming objects: what lists cost, and how many shards take the newest names.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

SMALL = """
name = "small"
seed = 1
warmup = "1s"
duration = "10s"
clients = 1
connections_per_client = 1
keys = [{ name = "k", count = 200, prefill = true, popularity = "uniform", size = { fixed = "1KiB" } }]
class = [
    { name = "put", keys = "k", op = "put", streams = 60, rate = 300.0 },
    { name = "get", keys = "k", op = "get", streams = 60, rate = 300.0 },
]
"""
FOLDER = """
[[keys]]
name = "job-{number}"
count = 10
prefill = true
size = {{ fixed = "0B" }}
[[class]]
name = "list-{number}"
keys = "job-{number}"
op = "list"
streams = 1
rate = 10.0
"""
NAMES, NEWEST, LISTS, CHANGES, FOLDERS = 4000, 1000, 20, 8, 120
READS = "keelhaul_catalog_client_read_duration_seconds_count"
# Each has the name that is written nth, and a folder or a prefix that its users list.
LAYOUTS: dict[str, tuple[Callable[[int], str], str]] = {
    "flat": (lambda n: f"{n:07}.jpg", "000001"),
    "titles": (lambda n: f"title-{n // 40}/{n // 10 % 4}p/{n % 10}.ts", "title-7/1p/"),
    "jobs": (lambda n: f"jobs/{n // 10:07}/{n % 10}.ts", "jobs/0000007/"),
    "dates": (lambda n: f"2027/01/{1 + n // 2000:02}/{n // 10:04}/{n}.log", "2027/01/01/0007/"),
    "deep": (lambda n: f"data/v1/events/raw/{n:07}.json", "data/v1/events/raw/000001"),
}


def metric(node: dict[str, Any], name: str) -> float:
    url = node["metrics"].removesuffix("/metrics") + "/metrics"
    text = urllib.request.urlopen(url).read().decode()
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))


class Cluster:
    def __init__(self, folder: Path, binary: Path) -> None:
        self.folder, self.binary = folder, binary
        self.nodes: list[dict[str, Any]] = []

    def run(self, *words: object) -> str:
        config = {**os.environ, "KEELHAUL_CONFIG": str(self.folder / "client.toml")}
        return subprocess.check_output([self.binary, *map(str, words)], env=config, text=True)

    def up(self, *flags: object, gateways: int = 1, storage: int = 3) -> None:
        shape = [f"--gateways={gateways}", f"--storage={storage}"]
        self.run("cluster", "up", self.folder, *shape, "--detach", *flags)
        self.nodes = json.loads(self.run("cluster", "status", self.folder, "--json"))["nodes"]

    def of(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["role"] == role]

    def cpu_ms(self, work: Callable[[], object], *roles: str) -> dict[str, float]:
        """Of all the processes of each role, beyond what they use when idle."""

        def read() -> dict[str, float]:
            clocks = {role: [(~it["pid"] << 3) | 2 for it in self.of(role)] for role in roles}
            cpu = {role: sum(map(time.clock_gettime, its)) for role, its in clocks.items()}
            return {**cpu, "wall": time.monotonic()}

        first = read()
        work()
        second = read()
        time.sleep(second["wall"] - first["wall"])
        last = read()
        return {role: 1e3 * (2 * second[role] - first[role] - last[role]) for role in roles}

    def commands(self) -> list[float]:
        """Of each shard so far."""
        counts: dict[str, float] = {}
        for node in self.of("catalog"):
            shard = node["name"].rsplit("-", 1)[0]
            counts[shard] = counts.get(shard, 0) + metric(node, "keelhaul_catalog_commands_total")
        return list(counts.values())

    def upload(self, bucket: str, names: list[str]) -> None:
        with tempfile.TemporaryDirectory() as tree:
            for path in (Path(tree, name) for name in names):
                path.parent.mkdir(parents=True, exist_ok=True)
                path.touch()
            self.run("cp", "-r", f"{tree}/", f"kh://{bucket}/")


def measure_map(cluster: Cluster, args: argparse.Namespace) -> dict[str, object]:
    cluster.up()
    for keeper in cluster.of("keeper"):
        os.kill(keeper["pid"], signal.SIGKILL)
    config = cluster.folder / "nodes" / cluster.of("keeper")[0]["name"] / "config.toml"
    tool = [str(args.binary.with_name("keelhaul-fill-map")), f"--config={config}"]
    subprocess.run([*tool, f"--disks={args.disks}"], check=True, stdout=2)
    tool.append(f"--groups={args.groups}")
    (load := cluster.folder / "small.toml").write_text(SMALL)
    cluster.run("mb", "kh://small")

    def p99_ms() -> float:
        report = cluster.folder / "report.json"
        cluster.run("bench", load, "--bucket=small", "--json", report)
        return float(json.loads(report.read_text())["classes"]["get"]["p99_ms"])

    def put_beside(changes: int) -> None:
        """A gateway works out its lotteries when it next needs them."""
        with subprocess.Popen([*tool, f"--changes={changes}"]):
            for _ in range(CHANGES + 1):
                cluster.run("cp", load, "kh://small/")
                time.sleep(1)

    quiet_ms = p99_ms()
    roles = ("storage", "gateway")
    busy, calm = (cluster.cpu_ms(partial(put_beside, n), *roles) for n in (CHANGES, 0))
    costs = {it: round((busy[it] - calm[it]) / CHANGES / len(cluster.of(it)), 2) for it in roles}
    with subprocess.Popen([*tool, "--changes=13"]):
        time.sleep(1)
        changing_ms = p99_ms()
    status = {it: Path(f"/proc/{cluster.of(it)[0]['pid']}/status").read_text() for it in roles}
    resident = {it: int(re.findall(r"RssAnon:\s+(\d+)", status[it])[0]) >> 10 for it in roles}
    figures = {"change_ms": costs, "get_p99_ms": [quiet_ms, changing_ms], "resident_mib": resident}

    config = cluster.folder / "nodes" / cluster.of("storage")[0]["name"] / "config.toml"
    herd, began = [tool[0], f"--config={config}", f"--readers={args.readers}"], time.monotonic()
    used = cluster.cpu_ms(partial(subprocess.run, herd, check=True), "catalog")["catalog"]
    peaks = (Path(f"/proc/{it['pid']}/status").read_text() for it in cluster.of("catalog"))
    peak = max(int(re.findall(r"VmHWM:\s+(\d+)", it)[0]) >> 10 for it in peaks)
    # The idle CPU has been measured for as long again.
    seconds, each_ms = round((time.monotonic() - began) / 2, 1), round(used / args.readers, 1)
    return {**figures, "readers": {"s": seconds, "catalog_ms": each_ms, "leader_peak_mib": peak}}


def measure_watchers(cluster: Cluster, args: argparse.Namespace) -> dict[str, object]:
    cluster.up(f"--catalog-shards={args.shards}", "--set=catalog.election_timeout=5s")
    cluster.run("mb", "kh://watched", "--feed")
    (load := cluster.folder / "small.toml").write_text(SMALL)
    report, roles = cluster.folder / "report.json", ("gateway", "catalog")
    bench = ["bench", load, "--bucket=watched", "--only=put", "--warmup=0s", "--json", report]
    cluster.run(*bench, "--duration=1s")
    bench.append("--no-prefill")

    def cost(count: int) -> list[float]:
        """Microseconds of CPU for a put, and its p99 in ms."""
        tool = [str(args.binary.with_name("keelhaul-watchers")), "--bucket=watched"]
        tool += [f"--config={cluster.folder}/client.toml", f"--count={count}"]
        with subprocess.Popen(tool, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as watchers:
            assert watchers.stdout and watchers.stdout.readline()
            time.sleep(1)
            used = cluster.cpu_ms(lambda: cluster.run(*bench, "--duration=6s"), *roles)
        assert watchers.returncode == 0
        puts = json.loads(report.read_text())["classes"]["put"]
        return [round(1e3 * sum(used.values()) / puts["ops"]), round(puts["p99_ms"], 1)]

    runs = [(cost(0), cost(args.watchers)) for _ in range(3)]
    return {"alone": [it[0] for it in runs], "watched": [it[1] for it in runs]}


def measure_lists(cluster: Cluster, args: argparse.Namespace) -> dict[str, object]:
    cluster.up(f"--catalog-shards={args.shards}", "--set=catalog.election_timeout=5s")
    folders = "".join(FOLDER.format(number=number) for number in range(FOLDERS))
    (load := cluster.folder / "lists.toml").write_text(SMALL.split("keys =")[0] + folders)
    report = cluster.folder / "report.json"
    # A workload's names have one folder, so that must be the stem.
    cluster.run("mb", "kh://listed", f"--together={int(not args.spread)}")
    bench = ["bench", load, "--bucket=listed", "--warmup=0s", "--duration=5s", "--json", report]
    cluster.run(*bench)

    def cost_us() -> int:
        used = cluster.cpu_ms(lambda: cluster.run(*bench, "--no-prefill"), "gateway", "catalog")
        lists = sum(it["ops"] for it in json.loads(report.read_text())["classes"].values())
        return round(1e3 * sum(used.values()) / int(lists))

    return {"list_us": [cost_us() for _ in range(3)]}


def measure_layouts(cluster: Cluster, args: argparse.Namespace) -> dict[str, object]:
    cluster.up(f"--catalog-shards={args.shards}", "--set=catalog.election_timeout=5s")
    figures: dict[str, object] = {}

    def cost(*words: str) -> list[float]:
        """The gateway's reads of the catalog for one list, and the catalog's CPU in ms."""
        gateway, reads = cluster.of("gateway")[0], []

        def work() -> None:
            for _ in range(LISTS):
                before = metric(gateway, READS)
                cluster.run("ls", *words)
                reads.append(metric(gateway, READS) - before)

        used = cluster.cpu_ms(work, "catalog")
        return [min(reads), round(used["catalog"] / LISTS, 1)]

    for layout, (name, folder) in LAYOUTS.items():
        for depth in args.together:
            bucket = f"{layout}-{depth}"
            flags = [] if depth == "default" else [f"--together={depth}"]
            cluster.run("mb", f"kh://{bucket}", *flags)
            cluster.upload(bucket, [name(n) for n in range(NAMES - NEWEST)])
            before = cluster.commands()
            cluster.upload(bucket, [name(n) for n in range(NAMES - NEWEST, NAMES)])
            taken = [
                after - earlier for earlier, after in zip(before, cluster.commands(), strict=True)
            ]
            figures[bucket] = {
                "busiest_shards_share": round(max(taken) / sum(taken), 2),
                "folder": cost("-r", f"kh://{bucket}/{folder}"),
                "top": cost(f"kh://{bucket}/"),
                "all": cost("-r", f"kh://{bucket}/"),
            }
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    measures = (measure_map, measure_watchers, measure_lists, measure_layouts)
    scenes = {it.__name__.removeprefix("measure_"): it for it in measures}
    parser.add_argument("what", choices=scenes)
    parser.add_argument("--watchers", type=int, default=1000)
    parser.add_argument("--binary", type=Path, default=Path("target/release/keelhaul"))
    parser.add_argument("--disks", type=int, default=10000)
    parser.add_argument("--groups", type=int, default=30, help="how many each change moves")
    parser.add_argument("--readers", type=int, default=500, help="of the whole map, at once")
    parser.add_argument("--spread", action="store_true", help="list folders that are no stems")
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--together", nargs="+", default=["0", "1", "2", "3"], help="or `default`")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch, "cluster"), args.binary.resolve())
        try:
            figures = scenes[args.what](cluster, args)
        finally:
            cluster.run("cluster", "down", cluster.folder, "--force")
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
