"""What gets that wait cost, how soon a commit reaches them or a watcher, and what a feed adds."""

import dataclasses
import os
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from . import usage
from .plans import plan_for
from .processes import Failed, pinned
from .systems import keelhaul
from .systems.common import Setup
from .trial import Rig, trial

PARKED = 10_000
QUIET_S = 10
ROLES = ("gateway", "catalog")
ROUNDS = 3
PUT_FIGURES = ("ops_s", "put_p50_ms", "put_p99_ms", "sync_p99_ms", "catalog_us_op", "cpu_us_op")

SUBSCRIPTIONS = re.compile(r"^keelhaul_catalog_subscriptions (\d+)", re.MULTILINE)


def waiting(rig: Rig) -> dict[str, float]:
    """The CPU and memory of 10,000 parked gets; then, beside them, the time from commit to waiter."""
    program = rig.keelhaul.with_name("keelhaul-wake")
    if not program.exists():
        raise Failed("first: cargo build --release --package keelhaul-wake")
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        setup = Setup(
            rig.keelhaul, Path(name), rig.server_cores, 2, rig.gateway_memory, rig.settings
        )
        with keelhaul.start(setup) as cluster:
            members = [it for it in keelhaul.nodes(rig.keelhaul, setup.folder) if is_member(it)]
            command = pinned([program, *cluster.flags, f"--parked={PARKED}"], rig.client_cores)
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            with subprocess.Popen(command, **pipes) as client:
                groups = {role: cluster.servers[role] for role in ROLES} | {"client": [client.pid]}
                client.stdout.readline()
                idle = at_rest(groups)
                print(file=client.stdin, flush=True)
                client.stdout.readline()
                pinged = at_rest(groups)
                print(file=client.stdin, flush=True)
                client.stdout.readline()
                while subscriptions(members) < PARKED and client.poll() is None:
                    time.sleep(0.1)
                parked = at_rest(groups)
                words = client.communicate("\n")[0].split()
    if client.returncode != 0:
        raise Failed("keelhaul-wake failed")
    figures = {}
    for group in groups:
        for phase, used in (("idle", idle), ("pinged", pinged), ("parked", parked)):
            figures[f"{group}_{phase}_millicores"] = 1000 * used[group][0]
        figures[f"{group}_bytes_each"] = (parked[group][1] - pinged[group][1]) / PARKED
    figures |= {key: float(value) for key, value in (word.split("=") for word in words)}
    return figures | {"load": os.getloadavg()[0], "wrong": 0}


def is_member(node: dict) -> bool:
    return node["role"] == "catalog"


def subscriptions(members: list[dict]) -> int:
    total = 0
    for member in members:
        with urllib.request.urlopen(member["metrics"], timeout=5) as page:
            total += sum(map(int, SUBSCRIPTIONS.findall(page.read().decode())))
    return total


def at_rest(groups: dict[str, list[int]]) -> dict[str, tuple[float, int]]:
    """Each group's busy cores over a while, and then its resident memory."""

    def cpu_seconds() -> dict[str, float]:
        return {group: sum(map(usage.cpu_seconds, pids)) for group, pids in groups.items()}

    time.sleep(QUIET_S / 2)
    before = cpu_seconds()
    time.sleep(QUIET_S)
    return {
        group: (
            (seconds - before[group]) / QUIET_S,
            sum(usage.status_bytes(pid, "VmRSS") for pid in groups[group]),
        )
        for group, seconds in cpu_seconds().items()
    }


def feed(rig: Rig) -> dict[str, float]:
    """`small-put` with no feed, with one that nobody reads, and with a reader: medians of rounds."""
    plan, trials = plan_for("small-put"), {"plain": [], "feed": [], "read": []}
    lines = {"plain": "", "feed": "feed = { readers = 0 }\n", "read": "feed = { readers = 1 }\n"}
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as folder:
        for _ in range(ROUNDS):
            for label, line in lines.items():
                file = Path(folder) / "small-put.toml"
                file.write_text(line + plan.file.read_text())
                result = trial(rig, "keelhaul", dataclasses.replace(plan, file=file), control=False)
                if "failure" in result:
                    raise Failed(result["failure"])
                trials[label].append(result["figures"])
    figures = {
        f"{label}_{key}": statistics.median(one[key] for one in rounds)
        for label, rounds in trials.items()
        for key in PUT_FIGURES
    }
    every = [one for rounds in trials.values() for one in rounds]
    load, wrong = max(one["load"] for one in every), sum(one["wrong"] for one in every)
    return figures | {"load": load, "wrong": wrong}
