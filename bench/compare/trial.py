"""One run of one workload, on a cluster that is made for it and deleted afterwards."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from . import syncs, usage
from .figures import digest
from .plans import Plan
from .processes import Failed, pinned
from .systems import SYSTEMS
from .systems.common import Cluster, Setup

# A run is stopped before it can fill the disk, or hang for ever.
MIN_FREE_BYTES = 3e9
MAX_SECONDS = 1800

COLLECTED_PERIOD_S = 0.5


@dataclass(frozen=True)
class Rig:
    """What stays the same for every system."""

    keelhaul: Path
    scratch: Path
    server_cores: list[int]
    client_cores: list[int]
    gateway_memory: str
    settings: list[str]
    flags: list[str]
    relay: Path


def trial(rig: Rig, system: str, plan: Plan, control: bool, show: bool = False) -> dict:
    """The figures of a run, or under `failure`, why there are none."""
    result = {"system": system, "workload": plan.name, "control": control}
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder = Path(name)
        memory = plan.gateway_memory or rig.gateway_memory
        setup = Setup(
            rig.keelhaul, folder, rig.server_cores, plan.gateways, memory, rig.settings, plan.shards
        )
        flags = [plan.file, *(plan.control if control else ()), *rig.flags]
        try:
            with SYSTEMS[system].start(setup) as cluster:
                measured = load(rig, cluster, flags, folder, show) | {"burst_s": plan.burst_s}
                return result | {"version": cluster.version} | digest(measured)
        except Failed as failure:
            return result | {"failure": str(failure)}


def load(rig: Rig, cluster: Cluster, flags: list, folder: Path, show: bool) -> dict:
    idle_memory = usage.memory_bytes(cluster.servers["gateway"])
    report_file, errors_file = folder / "report.json", folder / "bench.log"
    command = [rig.keelhaul, "bench", *flags, *cluster.flags, "--json", report_file]
    with open(errors_file, "wb") as errors:
        client = subprocess.Popen(
            pinned(command, rig.client_cores),
            env=os.environ | cluster.environment,
            stdout=None if show else subprocess.DEVNULL,
            stderr=errors,
        )
    watch = usage.Watch(cluster.servers | {"client": [client.pid]})
    collected = usage.Series()

    def read_collected() -> None:
        with contextlib.suppress(OSError):
            collected.add(time.time(), cluster.collected() if cluster.collected else 0)

    try:
        with (
            syncs.probed(folder) as synced,
            watch.running(),
            usage.repeated(read_collected, COLLECTED_PERIOD_S),
        ):
            wait_for(client, folder)
    finally:
        client.kill()
        client.wait()
    if not report_file.exists():
        raise Failed(errors_file.read_text().strip().rpartition("\n")[2] or "bench was killed")
    for role, pids in cluster.servers.items():
        if not all(map(is_alive, pids)):
            raise Failed(f"a {role} process died")

    report = json.loads(report_file.read_text())
    start = report["start_unix_s"]
    end = start + report["duration_s"]
    cpu = watch.cpu_seconds(start, end)
    return {
        "report": report,
        "sync_s": [seconds for when, seconds in synced if start <= when <= end],
        "load": os.getloadavg()[0],
        "collected_each_second": [
            collected.rise(start + second, start + second + 1)
            for second in range(int(report["duration_s"]))
        ],
        "client_cpu_s": cpu.pop("client"),
        "client_peak_bytes": watch.peak_resident[client.pid],
        "server_cpu_s": cpu,
        "gateway_idle_bytes": idle_memory,
        "gateway_peak_bytes": list(watch.peak_memory.values()),
    }


def wait_for(client: subprocess.Popen, folder: Path, planned_s: int = 0) -> None:
    deadline = time.monotonic() + planned_s + MAX_SECONDS
    while client.poll() is None:
        if shutil.disk_usage(folder).free < MIN_FREE_BYTES:
            raise Failed("stopped before it filled the disk")
        if time.monotonic() > deadline:
            raise Failed(f"stopped after {planned_s + MAX_SECONDS} s")
        time.sleep(0.1)


def is_alive(pid: int) -> bool:
    try:
        return usage.status_bytes(pid, "VmRSS") > 0
    except OSError:
        return False
