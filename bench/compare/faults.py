"""What small operations suffer when one machine fails at peak.

Each scenario runs `farm-peak` on two gateways and strikes one node a few seconds in. The seconds
before the fault are the control. While a catalog shard is paused, `farm-peak`'s streams all end up
waiting for it, so a second client writes to some names with a stream for each, to tell which pause.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from . import floor
from .figures import number
from .plans import PLANS
from .processes import Failed, pinned, run
from .systems import keelhaul
from .systems.common import Setup
from .trial import Rig, wait_for

WARMUP_S, BEFORE_S, RECOVERY_S, AFTER_S = 3, 4, 5, 5

# Left alone, the keeper would give a dead node a minute to come back before it began repair.
PROMPT_REPAIR = "keeper.dead_after=2s"

PROBES = 16
# Half of the catalog's election timeout. A name that waits this long counts as paused.
PAUSE_MS = 250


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
    "leader-killed": ("catalog", killed),
    "leader-paused": ("catalog", paused),
    "slow-disk": ("storage", slowed),
}


def endure(rig: Rig, scenario: str) -> dict[str, float]:
    role, fault = SCENARIOS[scenario]
    speed = floor.write_speed(rig.scratch) if fault is slowed else 0
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder = Path(name)
        settings = [PROMPT_REPAIR, *rig.settings]
        setup = Setup(rig.keelhaul, folder, rig.server_cores, 2, rig.gateway_memory, settings)
        with keelhaul.start(setup) as cluster:
            nodes = keelhaul.nodes(rig.keelhaul, folder)
            victim = next(node for node in nodes if node["role"] == role and is_in_charge(node))
            others = [node for node in nodes if node["role"] == "storage" and node is not victim]

            def bench(workload: Path, *flags: object) -> list[str]:
                command = [rig.keelhaul, "bench", workload, *cluster.flags, *flags]
                return pinned(command, rig.client_cores)

            # Filled apart, so that it is known when the load starts.
            run(*bench(PLANS["farm-peak"].file, *rig.flags, "--warmup=0s", "--duration=1s"))
            timing = [f"--warmup={WARMUP_S}s", f"--duration={BEFORE_S + RECOVERY_S + AFTER_S}s"]
            report, probed = folder / "report.json", folder / "probed.json"
            flags = [*rig.flags, "--no-prefill", *timing, "--json", report]
            commands = [bench(PLANS["farm-peak"].file, *flags)]
            if role == "catalog":
                commands.append(bench(write_probes(folder), *timing, "--json", probed))
            with running(commands) as clients:
                time.sleep(WARMUP_S + BEFORE_S + 0.2)
                struck = time.time()
                with fault(victim["pid"], folder, speed):
                    time.sleep(RECOVERY_S)
                    early = repaired_bytes(others)
                    time.sleep(AFTER_S - 1)
                    late = repaired_bytes(others)
                    for client in clients:
                        wait_for(client, folder)
        if not report.exists():
            raise Failed("the load generator wrote no report")
        figures = judge(json.loads(report.read_text()), struck)
        figures["repair_after_mb_s"] = (late - early) / (AFTER_S - 1) / 1e6
        return figures | (judge_probes(json.loads(probed.read_text())) if probed.exists() else {})


@contextlib.contextmanager
def running(commands: list[list[str]]) -> Iterator[list[subprocess.Popen]]:
    clients = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
    try:
        yield clients
    except OSError as error:
        raise Failed(f"cannot cause the fault: {error}") from None
    finally:
        for client in clients:
            client.kill()
            client.wait()


def ask(node: dict, path: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(urllib.parse.urljoin(node["metrics"], f"/{path}"), timeout=5) as answer:
        return answer.read().decode()


def is_in_charge(node: dict) -> bool:
    """Of a catalog shard's members only the leader is, and of other nodes every one."""
    if node["role"] != "catalog":
        return True
    leads = re.compile(r"^keelhaul_catalog_is_leader 1$", re.MULTILINE)
    return leads.search(ask(node, "metrics")) is not None


def repaired_bytes(nodes: list[dict]) -> int:
    counter = re.compile(r"^keelhaul_storage_fetched_bytes_total (\d+)", re.MULTILINE)
    return sum(int(count) for node in nodes for count in counter.findall(ask(node, "metrics")))


def write_probes(folder: Path) -> Path:
    text = 'name = "probes"\nseed = 1\nwarmup = "0s"\nduration = "1s"\n'
    text += "clients = 1\nconnections_per_client = 1\n"
    for name in (f"probe-{index}" for index in range(PROBES)):
        text += f'[[keys]]\nname = "{name}"\ncount = 1\nprefill = false\n'
        text += 'popularity = "uniform"\nsize = { fixed = "1KiB" }\n'
        text += f'[[class]]\nname = "{name}"\nkeys = "{name}"\nop = "put"\n'
        text += "streams = 1\nrate = 10.0\n"
    path = folder / "probes.toml"
    path.write_text(text)
    return path


def judge_probes(report: dict) -> dict[str, float]:
    """With two shards, about half of the names should pause, and the rest notice nothing."""
    waits = [quantile_ms(row["seconds"], 1) for row in report["classes"].values()]
    spared = [wait for wait in waits if wait < PAUSE_MS]
    return {
        "names_paused": len(waits) - len(spared),
        "names_spared": len(spared),
        "paused_max_ms": max(waits),
        "spared_max_ms": max(spared, default=float("nan")),
    }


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
