"""The longest wait of a small operation while one part of the cluster fails."""

import argparse
import contextlib
import fnmatch
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from . import load
from .cluster import Farm, Node, shell
from .faults import FAULTS, fault, roll, victims

GOAL_MS = 250
HEADING = f"{'fault':30}  worst   mend  bulk s failed elections   each worst"


@dataclass
class Felt:
    # Of the small operations that were due in each Unix second.
    worst_ms: dict[int, float]
    bulk_ms: float
    failed: int


@dataclass
class Trial:
    worst: float
    mend: float
    felt: Felt
    elections: float


# It starts a load of so many seconds, and gives a function that waits for its end.
Driver = Callable[[int], Callable[[], Felt]]


def by_bench(farm: Farm, scale: float, *flags: str) -> Driver:
    def felt(report: Any) -> Felt:
        seconds = range(len(report["classes"]["small-get"]["seconds"]))
        worst = {
            int(report["start_unix_s"]) + it: max(
                load.waits(report, load.SMALL, it, it + 1), default=(0, 0)
            )[0]
            for it in seconds
        }
        return Felt(worst, load.waits(report, load.BULK)[-1][0], load.failures(report))

    def start(seconds: int) -> Callable[[], Felt]:
        finish = farm.bench(load.mixed(seconds, scale), "--no-prefill", *flags)
        return lambda: felt(finish())

    farm.bench(load.mixed(1), *flags)()
    return start


def by_s3(farm: Farm, scale: float) -> Driver:
    command = farm.command("s3", "--listen", "127.0.0.1:0", "--json")
    front = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    farm.children.append(front)
    assert front.stdout
    keys = json.loads(front.stdout.readline())
    os.environ.update(
        AWS_ACCESS_KEY_ID=keys["access_key"],
        AWS_SECRET_ACCESS_KEY=keys["secret_key"],
        AWS_EC2_METADATA_DISABLED="true",
    )
    return by_bench(farm, scale, "--s3", keys["endpoint"])


def by_go(farm: Farm, _scale: float) -> Driver:
    program = farm.root / "traffic"
    shell("go", "build", "-C", "sdk/go", "-buildvcs=false", "-o", program, "./internal/traffic")

    def felt(process: subprocess.Popen[bytes]) -> Felt:
        report = json.loads(process.communicate(timeout=120)[0].splitlines()[-1])
        worst = {int(second): ms for second, ms in report["worst_ms"].items()}
        return Felt(
            worst,
            max(report["waits_ms"][it][-1] for it in load.BULK),
            report["Errors"] + report["Wrong"],
        )

    def start(seconds: int) -> Callable[[], Felt]:
        environment = os.environ | {"KEELHAUL_CONFIG": str(farm.dir / "client.toml")}
        process = subprocess.Popen(
            [program, f"-duration={seconds + 1}s"], stdout=subprocess.PIPE, env=environment
        )
        farm.children.append(process)
        return lambda: felt(process)

    return start


def terms(farm: Farm) -> float:
    return sum(farm.leader(it).metrics().get("catalog_term", 0) for it in range(2))


def trial(farm: Farm, driver: Driver, name: str, repeat: int, hold_s: int) -> Trial:
    farm.heal()
    parts, is_roll = (
        [it.rpartition(":")[::2] for it in name.split("+")],
        name == "all:rolling-restart",
    )
    before, finish = terms(farm), driver(45 if is_roll else hold_s + 6)
    started = time.time()
    time.sleep(2.4)
    struck: list[list[Node]] = []
    for role, _ in parts:
        struck.append(victims(farm, role, repeat, [it for nodes in struck for it in nodes]))
    time.sleep(max(0, started + 3.4 - time.time()))
    began = time.time()
    with contextlib.ExitStack() as held:
        for (_, how), nodes in zip(parts, struck):
            if is_roll:
                roll(farm)
            else:
                held.enter_context(fault(farm, how, nodes))
        time.sleep(max(0, began + hold_s - time.time()))
        ended = time.time()
    felt = finish()
    if began < min(felt.worst_ms) + 1:
        raise RuntimeError(f"{name} fell outside the run: the machine is too busy")
    during = [ms for second, ms in felt.worst_ms.items() if began - 2 < second < ended - 1]
    after = [ms for second, ms in felt.worst_ms.items() if second >= ended - 1]
    return Trial(max(during), max(after, default=0), felt, terms(farm) - before)


def row(name: str, trials: list[Trial]) -> str:
    return (
        f"{name:30} {max(it.worst for it in trials):6.0f} {max(it.mend for it in trials):6.0f} "
        f"{max(it.felt.bulk_ms for it in trials) / 1000:7.1f} {sum(it.felt.failed for it in trials):6} "
        f"{max(it.elections for it in trials):9.0f}   "
        + " ".join(f"{it.worst:.0f}" for it in trials)
    )


def main(options: argparse.Namespace) -> bool:
    """Says whether every fault has met the goal."""
    chosen = (
        it for pattern in options.faults for it in fnmatch.filter(FAULTS, pattern) or [pattern]
    )
    done: dict[str, list[Trial]] = {it: [] for it in ["none", *chosen]}
    with Farm(options.members) as farm:
        drivers: dict[str, Callable[[Farm, float], Driver]] = {
            "rust": by_bench,
            "go": by_go,
            "s3": by_s3,
        }
        driver = drivers[options.through](farm, options.scale)
        for repeat in range(options.repeats):
            for name, trials in done.items():
                trials.append(trial(farm, driver, name, repeat, options.hold))
                print(row(name, trials[-1:]), file=sys.stderr)
    print(HEADING, *(row(name, trials) for name, trials in done.items()), sep="\n")
    return all(
        max(it.worst, it.mend) <= GOAL_MS and not it.felt.failed
        for trials in done.values()
        for it in trials
    )
