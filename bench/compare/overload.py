"""More work than a cluster can do: how much of it still gets done, and for whom."""

import contextlib
import json
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .plans import ROOT
from .processes import Failed, pinned, run
from .systems import keelhaul
from .systems.common import Setup
from .trial import Rig

WORKLOAD = ROOT / "bench/workloads/overload.toml"
CLASSES = ["small-get", "small-put", "bulk-get", "bulk-put"]
SECONDS = 5
# A client has four connections of 128 streams, so this is 16,384 streams.
CROWD = 32


class Tenant:
    """One tenant's load generator, with objects of its own."""

    def __init__(self, rig: Rig, folder: Path, name: str):
        cluster = folder / "cluster"
        token = run(rig.keelhaul, "token", cluster, "--tenant", name, "--grant=all:*").strip()
        config = (cluster / "client.toml").read_text()
        self.config = cluster / f"{name}.toml"
        self.config.write_text(re.sub(r"(?m)^token.*$", f'token = "{token}"', config))
        self.flat_out = folder / "flat-out.toml"
        self.flat_out.write_text(re.sub(r"(?m)^rate = .*$", "", WORKLOAD.read_text()))
        self.rig, self.report, self.wrong = rig, folder / f"{name}.json", 0
        run(*self.command(WORKLOAD, "--clients=1", "--warmup=0s", "--duration=1s"))

    def command(self, workload: Path, *flags: str) -> list[str]:
        bench = [self.rig.keelhaul, "bench", workload, "--config", self.config, *flags]
        return pinned(bench, self.rig.client_cores)

    def start(self, clients: int, flat_out: list[str] | None = None) -> subprocess.Popen:
        """The workload at its own rates, or else the classes in `flat_out` on all their streams."""
        flags = [f"--clients={clients}", "--no-prefill", "--warmup=3s", f"--duration={SECONDS}s"]
        flags += [f"--json={self.report}", *([f"--only={','.join(flat_out)}"] if flat_out else [])]
        self.report.unlink(missing_ok=True)
        command = self.command(self.flat_out if flat_out else WORKLOAD, *flags)
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def finish(self, load: subprocess.Popen) -> dict[str, dict]:
        """Each class's report, with the MB/s that moved while it was measured as `mb_s`."""
        load.wait()
        if not self.report.exists():
            raise Failed("the load generator wrote no report")
        classes = json.loads(self.report.read_text())["classes"]
        for row in classes.values():
            row["mb_s"] = sum(second["bytes"] for second in row["seconds"]) / SECONDS / 1e6
            self.wrong += row["wrong"]
        return classes

    def speeds(self, clients: int, flat_out: list[str] | None = None) -> dict[str, float]:
        classes = self.finish(self.start(clients, flat_out))
        return {name: row["mb_s"] for name, row in classes.items()}


@contextlib.contextmanager
def one_gateway(rig: Rig) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder = Path(name)
        setup = Setup(rig.keelhaul, folder, rig.server_cores, 1, rig.gateway_memory, rig.settings)
        with keelhaul.start(setup):
            yield folder


def overload(rig: Rig) -> dict[str, float]:
    """Each class alone, with few streams and with a crowd; then all, at several times capacity.

    Under overload the mix shifts, so neither bytes nor operations measure it. Its `work` adds up
    each class's speed as a share of the best that the class did alone.
    """
    figures, best = {}, {}
    with one_gateway(rig) as folder:
        tenant = Tenant(rig, folder, "only")
        for name in CLASSES:
            few, crowd = (tenant.speeds(clients, [name])[name] for clients in (2, CROWD))
            figures |= {f"{name}_few_mb_s": few, f"{name}_crowd_mb_s": crowd}
            best[name] = max(few, crowd)

        def work(speeds: dict[str, float]) -> float:
            return sum(speed / best[name] for name, speed in speeds.items())

        capacity = 2 / work(tenant.speeds(2))
        for times in (1, 2, 4):
            clients = round(times * capacity)
            speeds = tenant.speeds(clients)
            figures[f"x{times}_clients"], figures[f"x{times}_work"] = clients, work(speeds)
            figures[f"x{times}_mb_s"] = sum(speeds.values())
    peak = max(figures[f"x{times}_mb_s"] for times in (1, 2, 4))
    return figures | {"x2_percent_of_peak": 100 * figures["x2_mb_s"] / peak, "wrong": tenant.wrong}


def greedy(rig: Rig) -> dict[str, float]:
    """One client at the workload's rates: alone, then beside another tenant's unlimited crowd."""
    figures = {}
    with one_gateway(rig) as folder:
        modest, other = Tenant(rig, folder, "modest"), Tenant(rig, folder, "greedy")
        alone_ms = modest.finish(modest.start(1))["small-get"]["p99_ms"]
        figures["alone_get_p99_ms"] = alone_ms
        for title, flat_out in [*((name, [name]) for name in CLASSES), ("all", CLASSES)]:
            with other.start(CROWD, flat_out) as crowd:
                classes = modest.finish(modest.start(1))
                taken = other.finish(crowd)
            figures |= {
                f"{title}_greedy_mb_s": sum(row["mb_s"] for row in taken.values()),
                f"{title}_modest_mb_s": sum(row["mb_s"] for row in classes.values()),
                f"{title}_get_p99_ms": classes["small-get"]["p99_ms"],
                f"{title}_get_p99_over_alone": classes["small-get"]["p99_ms"] / alone_ms,
                f"{title}_put_p99_ms": classes["small-put"]["p99_ms"],
                f"{title}_bulk_p99_ms": max(classes[name]["p99_ms"] for name in CLASSES[2:]),
            }
    return figures | {"wrong": modest.wrong + other.wrong}
