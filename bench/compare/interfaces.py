"""Each library, and the command line, on small and large objects.

A library is timed by a driver, which `build-drivers` builds. Its last argument is a job, in JSON.
It connects, makes `calls` calls, `streams` at a time, and prints how many seconds they took. The
calls go round the names `prefix/0` to `prefix/N`, of which there are `objects`. The body of number N
is the `size` bytes at N times `stride` in the file `data`, and each byte that is read is compared.
"""

import contextlib
import dataclasses
import json
import os
import secrets
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .figures import number
from .plans import ROOT
from .processes import Failed, pinned, run
from .systems import keelhaul
from .systems.common import Setup
from .tables import spread
from .trial import Rig

KIB, MIB = 1 << 10, 1 << 20
BUCKET = "interfaces"
STRIDE = 61

ALL = ["Rust", "Go", "Python", "asyncio", "fsspec", "cp"]


@dataclasses.dataclass(frozen=True)
class Case:
    """A "get" returns the body whole, and a "read" in pieces. For `cp`, both write files."""

    call: str
    size: int
    streams: int
    objects: int
    calls: int

    def title(self) -> str:
        if self.size < MIB:
            return f"{self.size // KIB} KiB {self.call} x{self.streams}, a second"
        return f"{self.size // MIB} MiB {self.call} x{self.streams}, MB/s"

    def rate(self, seconds: float) -> float:
        return self.calls * (1 if self.size < MIB else self.size / 1e6) / seconds


CASES = {
    "4k-get": Case("get", 4 * KIB, 128, 10_000, 40_000),
    "4k-put": Case("put", 4 * KIB, 128, 15_000, 15_000),
    "64k-get": Case("get", 64 * KIB, 128, 4000, 20_000),
    "64k-put": Case("put", 64 * KIB, 128, 4000, 4000),
    "4m-get": Case("get", 4 * MIB, 32, 256, 1024),
    "4m-read": Case("read", 4 * MIB, 32, 256, 1024),
    "4m-put": Case("put", 4 * MIB, 32, 192, 192),
    "256m-read": Case("read", 256 * MIB, 8, 8, 16),
    "1g-read": Case("read", 1024 * MIB, 1, 1, 2),
    "1g-get": Case("get", 1024 * MIB, 1, 1, 2),
}


@dataclasses.dataclass(frozen=True)
class Bench:
    """A cluster and new data, for one case. A `target` is a folder that has been built into."""

    rig: Rig
    folder: Path
    case: Case
    data: bytes

    def rate(self, target: Path, interface: str) -> float:
        is_put = self.case.call == "put"
        prefix = secrets.token_hex(4) if is_put else "filled"
        if interface == "cp":
            rate = self.once(self.case.call).rate(self.copy(target, prefix))
        else:
            rate = self.case.rate(self.drive(target, interface, self.case, prefix))
        if is_put:
            self.drive(target, "Rust", self.once("read"), prefix)
        return rate

    def once(self, call: str) -> Case:
        return dataclasses.replace(self.case, call=call, calls=self.case.objects)

    def client(self, *command: object) -> str:
        config = f"KEELHAUL_CONFIG={self.folder}/cluster/client.toml"
        return run(*pinned(["env", config, *command], self.rig.client_cores))

    def drive(self, target: Path, interface: str, case: Case, prefix: str) -> float:
        python = [target / "python-release/bin/python", ROOT / "sdk/python/bench_driver.py"]
        drivers: dict[str, list[object]] = {
            "Rust": [target / "release/examples/bench_driver"],
            "Go": [target / "release/go-bench-driver"],
            "Python": [*python, "blocking"],
        }
        driver = drivers.get(interface, [*python, interface])
        job = dataclasses.asdict(case) | {"bucket": BUCKET, "prefix": prefix}
        job |= {"data": str(self.folder / "data"), "stride": STRIDE}
        return float(self.client(*driver, json.dumps(job)))

    def copy(self, target: Path, prefix: str) -> float:
        """Times one `cp -r` of all the objects, from its start to its exit."""
        local, size = self.folder / "files", self.case.size
        files = {local / str(it): it * STRIDE for it in range(self.case.objects)}
        places = [f"kh://{BUCKET}/{prefix}/", local]
        local.mkdir()
        if self.case.call == "put":
            places.reverse()
            for file, start in files.items():
                file.write_bytes(self.data[start : start + size])
        run("sync", "--file-system", local)
        began = time.perf_counter()
        self.client(target / "release/keelhaul", "cp", "-r", f"--jobs={self.case.streams}", *places)
        seconds = time.perf_counter() - began
        for file, start in files.items():
            if file.stat().st_size != size or not self.data.startswith(file.read_bytes(), start):
                raise Failed(f"{file} has the wrong bytes")
        shutil.rmtree(local)
        return seconds


@contextlib.contextmanager
def prepare(rig: Rig, target: Path, case: Case) -> Iterator[Bench]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        bench = Bench(rig, Path(name), case, os.urandom(case.size + case.objects * STRIDE))
        (bench.folder / "data").write_bytes(bench.data)
        memory, settings = rig.gateway_memory, ["gateway.cache=0B", *rig.settings]
        setup = Setup(rig.keelhaul, bench.folder, rig.server_cores, 1, memory, settings)
        with keelhaul.start(setup):
            bench.client(rig.keelhaul, "mb", f"kh://{BUCKET}")
            if case.call != "put":
                bench.drive(target, "Rust", bench.once("put"), "filled")
                bench.drive(target, "Rust", bench.once("read"), "filled")
            yield bench


def measure(
    rig: Rig, targets: list[Path], rounds: int, cases: list[str], interfaces: list[str]
) -> list[dict[str, Any]]:
    """Times each target's clients in turn, prints all the rates, and returns the last target's."""
    results = []
    for name in cases:
        rates: dict[tuple[str, Path], list[float]]
        rates = {(interface, target): [] for interface in interfaces for target in targets}
        # Each round of puts has a new cluster, to bound the space.
        for rounds_here in [1] * rounds if CASES[name].call == "put" else [rounds]:
            with prepare(rig, targets[-1], CASES[name]) as bench:
                for interface, target in list(rates) * rounds_here:
                    rates[interface, target].append(bench.rate(target, interface))
        for interface in interfaces:
            runs = [" ".join(map(number, rates[interface, target])) for target in targets]
            print(f"{name} {interface}: {' -> '.join(runs)}", flush=True)
            own = rates[interface, targets[-1]]
            results.append({"case": CASES[name].title(), "interface": interface, "rates": own})
    return results


def markdown(results: list[dict[str, Any]]) -> str:
    cells = {(it["interface"], it["case"]): spread(it["rates"]) for it in results}
    interfaces, cases = (list(dict.fromkeys(it)) for it in zip(*cells, strict=True))
    rows = [["", *cases], ["---"] * (len(cases) + 1)]
    rows += [[it, *(cells[it, case] for case in cases)] for it in interfaces]
    return "\n\n### Each interface\n\n" + "\n".join(f"| {' | '.join(row)} |" for row in rows)
