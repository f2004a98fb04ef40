"""A local cluster whose storage nodes are grouped into machines, and the load on it."""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from ..compare.processes import Failed, run

Json = dict[str, Any]

PATIENCE_S = 300


class Site:
    def __init__(self, keelhaul: Path, folder: Path, settings: list[str], gateways: int) -> None:
        """The first three machines have the catalog, and so many of them a gateway and a keeper."""
        self.settings = "".join('{} = "{}"\n'.format(*it.split("=")) for it in settings)
        self.keelhaul, self.folder, self.gateways = keelhaul, folder, gateways
        self.config = f"--config={folder}/client.toml"
        # A loopback address of its own, so that its ports are free.
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.1"
        self.ports = itertools.count(7400, 2)
        self.nodes: dict[str, str] = {}
        self.domains: dict[str, str] = {}
        self.machines: dict[str, list[str]] = {}
        for n in range(3):
            self.list_servers(n, f"m{n}")

    def list_servers(self, number: int, machine: str) -> None:
        self.list_node(f"catalog-0-{number}", machine, 'role = "catalog", shard = 0')
        if number < self.gateways:
            self.list_node(f"gateway-{number}", machine, 'role = "gateway"')
            self.list_node(f"keeper-{number}", machine, 'role = "keeper"')

    def list_node(self, name: str, domain: str, fields: str) -> None:
        place = f'machine = "host", domain = "{domain}", port = {next(self.ports)}'
        self.nodes[name] = f'{{ name = "{name}", {place}, {fields} }},\n'
        self.domains[name] = domain
        machine = f'host = {{ host = "{self.host}", cores = 6, memory = "64GiB" }}'
        text = f"nodes = [{''.join(self.nodes.values())}]\n[machines]\n{machine}\n"
        (self.folder / "topology.toml").write_text(f"{text}[settings]\n{self.settings}")

    def list_machine(self, disks: list[str]) -> None:
        """Each of `disks` has the further fields of one storage node."""
        machine = f"m{len(self.machines)}"
        self.machines[machine] = [f"{machine}-disk-{n}" for n in range(len(disks))]
        for name, fields in zip(self.machines[machine], disks, strict=True):
            self.list_node(name, machine, f'role = "storage", {fields}')

    def control(self, verb: str, *arguments: str) -> str:
        return run(self.keelhaul, "cluster", verb, self.folder, *arguments, timeout=PATIENCE_S)

    def processes(self) -> dict[str, Json]:
        return {it["name"]: it for it in json.loads(self.control("status", "--json"))["nodes"]}

    def kill(self, names: list[str], how: signal.Signals = signal.SIGKILL) -> None:
        """Returns once they have ended."""
        processes = self.processes()
        for name in names:
            os.kill(processes[name]["pid"], how)
        while any(it["pid"] for name, it in self.processes().items() if name in names):
            time.sleep(0.1)

    def status(self) -> Json:
        command = [str(self.keelhaul), "admin", "status", "--json", self.config]
        return dict(json.loads(subprocess.run(command, capture_output=True, check=False).stdout))

    def await_status(self, is_wanted: Callable[[Json], object]) -> Json:
        deadline = time.monotonic() + PATIENCE_S
        while not is_wanted(status := self.status()):
            if time.monotonic() > deadline:
                raise Failed(f"gave up waiting: {status['problems']} {status['changes']}")
            time.sleep(1)
        return status

    def await_settled(self) -> Json:
        return self.await_status(lambda it: it["healthy"] and not it["changes"])

    def bench(self, workload: str, seconds: float, *flags: str) -> Json:
        """The figures of each class."""
        file, report = self.folder / "workload.toml", self.folder / "report.json"
        file.write_text(workload)
        report.unlink(missing_ok=True)
        command = [str(self.keelhaul), "bench", str(file), self.config, f"--json={report}", *flags]
        command += [f"--duration={int(seconds * 1000)}ms", "--bucket=disks"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report.exists():
            raise Failed(done.stderr)
        return dict(json.loads(report.read_text())["classes"])


def is_whole(status: Json) -> bool:
    return not (status["under_replicated_chunks"] or status["moving_groups"])


def metric(process: Json, name: str) -> float:
    with urllib.request.urlopen(process["metrics"], timeout=10) as page:
        pattern = rf"^keelhaul_{name}(?:_total)?(?:{{.*}})? (\S+)"
        return sum(map(float, re.findall(pattern, page.read().decode(), re.MULTILINE)))


@contextlib.contextmanager
def start(
    keelhaul: Path, machines: list[list[str]], settings: list[str], gateways: int = 1
) -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-disks-") as folder:
        site = Site(keelhaul, Path(folder), settings, gateways)
        for disks in machines:
            site.list_machine(disks)
        # It has `cluster up` format the catalog, as it does for a topology of its own.
        (site.folder / "creating").touch()
        try:
            site.control("up", "--detach")
            site.await_settled()
            yield site
        finally:
            with contextlib.suppress(Failed):
                site.control("down", "--force")
