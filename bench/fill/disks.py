"""Runs real keepers and gateways beside thousands of disks, and prints a line of JSON for each step.

`keelhaul-stand-ins` answers for the disks, at loopback addresses of their own, and the keeper places
their groups itself. Twelve real storage nodes take the small objects and the catalog's notes.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.fill.growth import Cluster

DISKS_PER_MACHINE, DISKS_PER_PROCESS, PORT = 12, 1200, 17410
ROLES = ("keeper", "gateway", "catalog", "storage")
LOAD = """
name = "disks"
seed = 1
warmup = "0s"
duration = "1s"
clients = 1
connections_per_client = 2
keys = [
    { name = "small", count = 200, prefill = true, size = { fixed = "1KiB" } },
    { name = "large", count = 0, size = { fixed = "1536KiB" } },
]
class = [
    { name = "get", keys = "small", op = "get", streams = 60, rate = 100.0 },
    { name = "put", keys = "large", op = "put", streams = 60, rate = 50.0 },
]
"""


class Farm(Cluster):
    def __init__(self, folder: Path, args: argparse.Namespace) -> None:
        super().__init__(folder, args.binary.resolve())
        self.args = args
        self.stand_ins: list[subprocess.Popen[str]] = []

    def add_disks(self) -> None:
        roster = json.loads((self.folder / "roster.json").read_text())
        roster["revision"] += 1
        for disk in range(self.args.disks):
            roster["storage"][f"disk-{disk // DISKS_PER_PROCESS}-{disk}"] = {
                "address": f"127.67.{disk // 250}.{1 + disk % 250}:{PORT}",
                "domain": f"machine-{disk // DISKS_PER_MACHINE}",
                "class": "hdd",
            }
        (large := self.folder.with_name("large")).mkdir()
        (large / "roster.json").write_text(json.dumps(roster))
        (large / "cluster-id").write_text((self.folder / "cluster-id").read_text())
        program = self.binary.with_name("keelhaul-stand-ins")
        for part in range(-(-self.args.disks // DISKS_PER_PROCESS)):
            flags = [f"--dir={self.folder}", f"--roster={large}/roster.json"]
            command = [str(program), *flags, f"--prefix=disk-{part}-"]
            pipe = subprocess.PIPE
            self.stand_ins.append(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))
        self.order("on all")
        self.run("admin", "apply", large, "--no-wait")

    def order(self, words: str) -> None:
        for process in self.stand_ins:
            print(words, file=process.stdin, flush=True)
        for process in self.stand_ins:
            assert process.stdout and process.stdout.readline() == "done\n"

    def report(self) -> dict[str, Any]:
        command = [str(self.binary), "admin", "status", "--json"]
        command.append(f"--config={self.folder}/client.toml")
        said = subprocess.run(command, capture_output=True, text=True, check=False)
        return dict(json.loads(said.stdout)) if said.stdout else {"problems": [said.stderr]}

    def wait(self, has_come: Callable[[dict[str, Any]], bool]) -> dict[str, object]:
        """A report costs the keeper something too, so it asks seldom."""
        give_up = time.monotonic() + self.args.limit
        while True:
            time.sleep(5)
            began, report = time.monotonic(), self.report()
            figures = {it: report.get(it) for it in ("map_epoch", "groups", "moving_groups")}
            figures["report_s"] = round(time.monotonic() - began, 1)
            if "healthy" in report and has_come(report):
                return figures
            problems = [it[:160] for it in report["problems"][:3]]
            if self.args.verbose:
                print(figures, len(report["problems"]), problems, flush=True)
            if time.monotonic() > give_up:
                return {**figures, "gave_up": problems}

    def load(self, seconds: int, *flags: str) -> dict[str, object]:
        (workload := self.folder / "load.toml").write_text(LOAD)
        report = self.folder / "report.json"
        self.run("bench", workload, f"--duration={seconds}s", f"--json={report}", *flags)
        classes = json.loads(report.read_text())["classes"].items()
        return {name: [it["ops"], it["errors"], round(it["p99_ms"], 1)] for name, it in classes}

    def cpu_s(self) -> dict[int, float]:
        pids = [node["pid"] for node in self.nodes] + [it.pid for it in self.stand_ins]
        return {pid: time.clock_gettime((~pid << 3) | 2) for pid in pids}

    def step(self, name: str, work: Callable[[], object]) -> None:
        """Each role's figures are those of its busiest node: cores, MiB, and sockets."""
        began, before = time.monotonic(), self.cpu_s()
        figures = {"step": name, "result": work(), "s": round(took := time.monotonic() - began)}
        cores = {pid: (it - before.get(pid, 0)) / took for pid, it in self.cpu_s().items()}
        for role in ROLES:
            pid = max((node["pid"] for node in self.of(role)), key=cores.__getitem__)
            status = Path(f"/proc/{pid}/status").read_text()
            mib = int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) >> 10
            figures[role] = [round(cores[pid], 2), mib, len(os.listdir(f"/proc/{pid}/fd"))]
        figures["stand_ins"] = round(sum(cores[it.pid] for it in self.stand_ins), 2)
        print(json.dumps(figures), flush=True)

    def cut_power(self) -> dict[str, object]:
        self.order("off all")
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        began = time.monotonic()
        self.order("on all")
        self.run("cluster", "up", self.folder, "--detach")
        self.nodes = json.loads(self.run("cluster", "status", self.folder, "--json"))["nodes"]
        served_s = round(time.monotonic() - began)
        return {"served_s": served_s, **self.wait(lambda it: it["healthy"])}


def play(farm: Farm) -> None:
    counts = [0]

    def is_settled(report: dict[str, Any]) -> bool:
        """The keeper makes groups in batches."""
        counts.append(report["groups"])
        return bool(report["healthy"] and report["scheme"] == "6+3" and counts[-1] == counts[-2])

    def join() -> object:
        farm.add_disks()
        return farm.wait(is_settled)

    def lose_machine() -> object:
        farm.order("off machine-7")
        return farm.wait(lambda it: len(it["rebuilt_nodes"]) == DISKS_PER_MACHINE)

    farm.step("small", lambda: farm.load(5, "--only=get"))
    farm.step("join", join)
    farm.order("fill 1")
    time.sleep(5)
    farm.step("idle", lambda: time.sleep(15))
    farm.step("gets", lambda: farm.load(10, "--only=get"))
    farm.step("uploads", lambda: farm.load(farm.args.write))
    farm.step("a machine dies", lose_machine)
    farm.step("power cut", farm.cut_power)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/keelhaul"))
    parser.add_argument("--disks", type=int, default=10000)
    parser.add_argument("--write", type=int, default=40, help="seconds of large uploads")
    parser.add_argument("--limit", type=float, default=90, help="seconds to wait at most")
    parser.add_argument("--verbose", action="store_true")
    args = parser.parse_args()
    # As `keelhaul generate` would give it.
    settings = [f"node.memory={304 + args.disks * 5 // 8}MiB", "dead_after=10s"]
    settings.append(f"node.threads={min(2 + args.disks // 2500, 8)}")
    with tempfile.TemporaryDirectory() as scratch:
        farm = Farm(Path(scratch, "cluster"), args)
        try:
            farm.up(*(f"--set=keeper.{it}" for it in settings), storage=12)
            play(farm)
        finally:
            for process in farm.stand_ins:
                process.kill()
                process.wait()
            farm.run("cluster", "down", farm.folder, "--force")


if __name__ == "__main__":
    main()
