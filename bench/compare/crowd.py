"""Hundreds of nodes on this machine: what each costs, how soon a dead one is noticed, and how
evenly separate client processes spread. Run `make build`, then `python3 -m bench.compare.crowd`."""

import argparse
import collections
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from .processes import Failed, pinned, run
from .usage import cpu_seconds, status_bytes

KEELHAUL = Path("target/release/keelhaul").resolve()
WORKLOAD = Path("bench/workloads/light.toml")
WINDOW_S = 10
TIMEOUT_S = 30


class Crowd:
    def __init__(self, folder: Path):
        self.folder = folder
        self.config = folder / "client.toml"
        self.nodes = json.loads(run(KEELHAUL, "cluster", "status", folder, "--json"))["nodes"]

    def of(self, role: str) -> list[dict]:
        return [node for node in self.nodes if node["role"] == role]

    def show_costs(self, phase: str) -> None:
        """Each role's share of a core, and its memory, over the coming window."""
        start = [(cpu_seconds(node["pid"]), time.monotonic()) for node in self.nodes]
        time.sleep(WINDOW_S)
        shares, memory = collections.defaultdict(list), collections.defaultdict(list)
        for node, (cpu, since) in zip(self.nodes, start):
            role = "root shard" if node["name"].startswith("catalog-0-") else node["role"]
            shares[role].append(100 * (cpu_seconds(node["pid"]) - cpu) / (time.monotonic() - since))
            memory[role].append(status_bytes(node["pid"], "RssAnon") / 2**20)
        for role, each in shares.items():
            print(
                f"| {phase} | {role} | {len(each)} | {statistics.median(each):.2f} "
                f"| {max(each):.2f} | {statistics.median(memory[role]):.0f} |"
            )

    def nodes_down(self) -> int:
        """As the cluster map has it. Only the leading keeper counts any."""
        pages = (urllib.request.urlopen(it["metrics"]).read().decode() for it in self.of("keeper"))
        gauge = r"^keelhaul_keeper_storage_nodes_down (\d+)"
        return sum(int(re.search(gauge, page, re.MULTILINE)[1]) for page in pages)

    def show_detection(self, node: dict, how: signal.Signals) -> None:
        wait_until("no node is down", lambda: self.nodes_down() == 0)
        os.kill(node["pid"], how)
        took = wait_until("the node is missed", lambda: self.nodes_down() > 0)
        print(f"{how.name} of {node['name']}: down in the cluster map after {took:.1f} s")
        with contextlib.suppress(ProcessLookupError):
            os.kill(node["pid"], signal.SIGCONT)
        run(KEELHAUL, "cluster", "start", self.folder, node["name"])

    def show_spread(self, clients: int, what: str, config: Path) -> None:
        """Each client is a process whose upload waits for input, so its connections stay."""
        command = [KEELHAUL, "cp", "--config", config, "-", "kh://light/never"]
        cores = sorted(os.sched_getaffinity(0))
        processes = []
        try:
            for n in range(clients):
                one_core = pinned(command, [cores[n % len(cores)]])
                processes.append(subprocess.Popen(one_core, stdin=subprocess.PIPE))
            time.sleep(WINDOW_S)
            listing = run("ss", "--tcp", "--numeric", "--no-header", "state", "established")
        finally:
            for process in processes:
                process.kill()
                process.communicate()
        peers = collections.Counter(line.split()[3] for line in listing.splitlines())
        counts = [peers[node["address"]] for node in self.of("gateway")]
        print(
            f"{clients} processes, {what}: {sum(counts)} connections, {min(counts)} to "
            f"{max(counts)} a gateway, at most {max(counts) / statistics.mean(counts):.2f}x the mean"
        )

    def config_with(self, name: str, edit: Callable[[str], str]) -> Path:
        path = self.folder / name
        path.write_text(edit(self.config.read_text()))
        return path


def wait_until(what: str, holds: Callable[[], bool]) -> float:
    start = time.monotonic()
    while not holds():
        if time.monotonic() - start > TIMEOUT_S:
            raise Failed(f"gave up waiting until {what}")
        time.sleep(0.05)
    return time.monotonic() - start


def under_load(crowd: Crowd) -> None:
    report = crowd.folder / "report.json"
    command = [KEELHAUL, "bench", WORKLOAD, "--config", crowd.config, "--bucket=light"]
    with subprocess.Popen([*command, "--json", report], stdout=subprocess.DEVNULL) as bench:
        time.sleep(WINDOW_S)
        crowd.show_costs("light load")
        for node, how in zip(crowd.of("storage"), [signal.SIGKILL, signal.SIGSTOP] * 2):
            crowd.show_detection(node, how)
    if bench.returncode != 0:
        raise Failed("the load failed")
    for name, it in json.loads(report.read_text())["classes"].items():
        print(f"{name}: {it['ops']} operations, {it['errors']} errors, p99 {it['p99_ms']:.0f} ms")


def measure(crowd: Crowd, clients: int) -> None:
    print("| phase | role | processes | median % of a core | most | median MiB |")
    time.sleep(30)  # Until the work of the start has ended.
    crowd.show_costs("idle")
    under_load(crowd)

    seed = f'gateways = ["{crowd.of("gateway")[0]["address"]}"]'
    seeded = crowd.config_with("seeded.toml", lambda it: re.sub(r"gateways = \[[^]]*]", seed, it))
    alone = crowd.config_with("alone.toml", lambda it: it + "discover = false\n")
    crowd.show_spread(clients, "told of every gateway", crowd.config)
    crowd.show_spread(clients, "told of one", seeded)
    crowd.show_spread(clients, "each choosing for itself", alone)

    start = time.monotonic()
    run(KEELHAUL, "cluster", "add", crowd.folder, "storage", "--count=20")
    print(f"20 more storage nodes had their share after {time.monotonic() - start:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--storage", type=int, default=500)
    parser.add_argument("--gateways", type=int, default=40)
    parser.add_argument("--catalog-shards", type=int, default=4)
    parser.add_argument("--clients", type=int, default=600)
    parser.add_argument("--scratch", default="/var/tmp")
    args = parser.parse_args()
    shape = [f"--storage={args.storage}", f"--gateways={args.gateways}"]
    shape.append(f"--catalog-shards={args.catalog_shards}")
    with tempfile.TemporaryDirectory(prefix="keelhaul-crowd-", dir=args.scratch) as folder:
        try:
            start = time.monotonic()
            run(KEELHAUL, "cluster", "up", folder, "--detach", *shape, timeout=400)
            crowd = Crowd(Path(folder))
            print(f"{len(crowd.nodes)} nodes serve after {time.monotonic() - start:.0f} s")
            print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
            measure(crowd, args.clients)
        except Failed:
            for log in Path(folder).glob("nodes/keeper-*/log"):
                print(*log.read_text().splitlines()[-30:], sep="\n")
            raise
        finally:
            run(KEELHAUL, "cluster", "down", folder, "--force")


if __name__ == "__main__":
    main()
