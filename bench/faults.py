"""What small operations suffer when one machine fails at peak.

Each scenario runs `farm-peak` on two gateways and strikes one node a few seconds in. The seconds
before the fault are the control.
"""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from . import limit
from .figures import number
from .plans import PLANS
from .processes import Failed, pinned, run
from .systems import keelhaul
from .systems.common import Setup
from .trial import Rig, wait_for

WARMUP_S, BEFORE_S, RECOVERY_S, AFTER_S = 3, 4, 5, 5

# Left alone, the keeper would give a dead node a minute to come back before it began repair.
PROMPT_REPAIR = "keeper.dead_after=2s"


@contextlib.contextmanager
def killed(pid: int, *_) -> Iterator[None]:
    os.kill(pid, signal.SIGKILL)
    yield


@contextlib.contextmanager
def paused(pid: int, *_) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def slowed(pid: int, folder: Path, disk_bytes_s: float) -> Iterator[None]:
    """Holds a process to a tenth of its share of the disk. This takes root, and cgroups."""
    device = os.stat(folder).st_dev
    block = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    disk = ((block.parent if (block / "partition").exists() else block) / "dev").read_text().strip()
    rate = int(disk_bytes_s / keelhaul.STORAGE_NODES / 10)
    if (root := Path("/sys/fs/cgroup/blkio")).exists():
        limits = {f"blkio.throttle.{way}_bps_device": rate for way in ("read", "write")}
    else:
        root, limits = root.parent, {"io.max": f"rbps={rate} wbps={rate}"}
    group = root / f"keelhaul-bench-{pid}"
    group.mkdir()
    try:
        for name, value in limits.items():
            (group / name).write_text(f"{disk} {value}")
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        (root / "cgroup.procs").write_text(str(pid))
        group.rmdir()


SCENARIOS: dict[str, tuple[str, Callable]] = {
    "storage-killed": ("storage", killed),
    "storage-paused": ("storage", paused),
    "gateway-killed": ("gateway", killed),
    "gateway-paused": ("gateway", paused),
    "slow-disk": ("storage", slowed),
}


def endure(rig: Rig, scenario: str) -> dict[str, float]:
    role, fault = SCENARIOS[scenario]
    speed = limit.write_speed(rig.scratch) if fault is slowed else 0
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder = Path(name)
        settings = [PROMPT_REPAIR, *rig.settings]
        setup = Setup(rig.keelhaul, folder, rig.server_cores, 2, rig.gateway_memory, settings)
        with keelhaul.start(setup) as cluster:
            bench = [rig.keelhaul, "bench", PLANS["farm-peak"].file, *cluster.flags, *rig.flags]
            bench = pinned(bench, rig.client_cores)
            # Filled apart, so that it is known when the load starts.
            run(*bench, "--warmup=0s", "--duration=1s")
            timing = [f"--warmup={WARMUP_S}s", f"--duration={BEFORE_S + RECOVERY_S + AFTER_S}s"]
            report = folder / "report.json"
            command = [*bench, "--no-prefill", *timing, "--json", report]
            client = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            try:
                time.sleep(WARMUP_S + BEFORE_S + 0.2)
                struck = time.time()
                with fault(cluster.servers[role][0], folder, speed):
                    wait_for(client, folder)
            except OSError as error:
                raise Failed(f"cannot cause the fault: {error}") from None
            finally:
                client.kill()
                client.wait()
        if not report.exists():
            raise Failed("the load generator wrote no report")
        return judge(json.loads(report.read_text()), struck)


def judge(report: dict, struck_unix_s: float) -> dict[str, float]:
    """The p99 before the fault, in the five seconds from it and after those, and the worst wait."""
    struck = int(struck_unix_s - report["start_unix_s"])
    spans = {
        "before": slice(0, struck),
        "during": slice(struck, struck + RECOVERY_S),
        "after": slice(struck + RECOVERY_S, None),
    }
    rows = report["classes"].values()
    figures = {
        "errors": sum(row["errors"] + row["unfinished"] for row in rows),
        "wrong": sum(row["wrong"] for row in rows),
        "delivered": min(100 * row["bytes"] / row["offered_bytes"] for row in rows),
    }
    for op in ("get", "put"):
        seconds = report["classes"][f"small-{op}"]["seconds"]
        for name, span in spans.items():
            figures[f"{op}_p99_{name}_ms"] = quantile_ms(seconds[span], 0.99)
        figures[f"{op}_max_ms"] = quantile_ms(seconds, 1)
    return figures


def quantile_ms(seconds: list[dict], share: float) -> float:
    counts: Counter[int] = Counter()
    for second in seconds:
        counts.update(dict(second["latency_us"]))
    left = share * counts.total()
    for upper_us in sorted(counts):
        if (left := left - counts[upper_us]) <= 0:
            return upper_us / 1000
    return float("nan")


def line(scenario: str, figures: dict[str, float]) -> str:
    return " ".join([scenario, *(f"{key}={number(value)}" for key, value in figures.items())])
