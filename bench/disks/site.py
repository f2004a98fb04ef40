"""A local cluster whose storage nodes are grouped into machines, and the load on it."""

import contextlib
import json
import random
import re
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

OTHER_NODES = """
{ name = "gateway-0", role = "gateway", machine = "host", port = 7400 },
{ name = "keeper-0", role = "keeper", machine = "host", port = 7402 },
"""


class Site:
    def __init__(self, keelhaul: Path, folder: Path, settings: list[str]) -> None:
        self.settings = "".join('{} = "{}"\n'.format(*it.split("=")) for it in settings)
        self.keelhaul, self.folder = keelhaul, folder
        self.config = f"--config={folder}/client.toml"
        # A loopback address of its own, so that its ports are free.
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.1"
        self.nodes: list[str] = []
        self.machines: dict[str, list[str]] = {}
        for n in range(3):
            self.list_node(f"catalog-0-{n}", f"m{n}", 'role = "catalog", shard = 0')

    def list_node(self, name: str, domain: str, fields: str) -> None:
        place = f'machine = "host", domain = "{domain}", port = {7404 + 2 * len(self.nodes)}'
        self.nodes.append(f'{{ name = "{name}", {place}, {fields} }},\n')
        machine = f'host = {{ host = "{self.host}", cores = 6, memory = "64GiB" }}'
        text = f"nodes = [{OTHER_NODES}{''.join(self.nodes)}]\n[machines]\n{machine}\n"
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


def metric(process: Json, name: str) -> float:
    with urllib.request.urlopen(process["metrics"], timeout=10) as page:
        pattern = rf"^keelhaul_{name}(?:_total)?(?:{{.*}})? (\S+)"
        return sum(map(float, re.findall(pattern, page.read().decode(), re.MULTILINE)))


@contextlib.contextmanager
def start(keelhaul: Path, machines: list[list[str]], settings: list[str]) -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-disks-") as folder:
        site = Site(keelhaul, Path(folder), settings)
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
