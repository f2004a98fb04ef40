"""A month of the farm in half an hour. Set TMPDIR to a folder in memory, with 17 GB free.

Twelve machines with mixed disks are held 85% full by an expiry rule, until their contents have turned
over ten times. Meanwhile each is restarted, a disk is lost, a machine is lost, and one is added. It
fails if a call does, if the checker finds a violation, or if memory, space or p99 drift.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from ..compare.processes import run
from ..disks.site import Site, start
from . import figures
from .story import Story
from .watch import Watch

WORKLOAD = Path(__file__).parent.parent / "workloads/month.toml"

# What the workload writes to the spinning disks in a second, with parity.
WRITTEN_BYTES = 1.5 * 57.6e6

# The defaults, shortened as far as the workload's slowest transfers allow. Budgets are small, so that
# caches are full within the first turnover, and repair is slow, since all the nodes share a few cores.
SETTINGS = [
    "keeper.grace=30s",
    "keeper.repair_rate=12MB/s",
    "keeper.dead_after=20s",
    "keeper.abandon_after=3m",
    "keeper.retry_window=2m",
    "storage.node.memory=128MiB",
    "gateway.node.memory=1GiB",
    "catalog.node.memory=128MiB",
]


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.month", description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the figures, logs and history")
    parser.add_argument("--keelhaul", type=Path, default="target/release/keelhaul")
    parser.add_argument("--checker", type=Path, default="target/release/keelhaul-check")
    parser.add_argument("--unit-mib", type=int, default=192, help="the smallest spinning disk")
    parser.add_argument("--ssd-mib", type=int, default=140)
    parser.add_argument("--keep", type=int, default=64, help="the rule's age, in seconds")
    parser.add_argument("--turnovers", type=int, default=10)
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.FIELD=VALUE")
    return parser.parse_args()


def machine(chosen: argparse.Namespace) -> list[str]:
    spinning = 'class = "hdd", settings = {{ capacity = "{}MiB" }}'
    disks = [spinning.format(size * chosen.unit_mib) for size in (1, 2, 3)]
    return [*disks, f'settings = {{ capacity = "{chosen.ssd_mib}MiB" }}']


def live_through(site: Site, chosen: argparse.Namespace) -> None:
    """Leaves the load's report and history, and what was seen meanwhile, in `chosen.out`."""
    turnover_s = figures.FULL / 100 * 12 * 6 * (chosen.unit_mib << 20) / WRITTEN_BYTES
    # The longest uploads take two minutes, and downloads keep expired objects for as long.
    filling_s = turnover_s + 120
    duration_s = round(filling_s + chosen.turnovers * turnover_s) + 1
    command = [chosen.keelhaul, "bench", WORKLOAD, site.config, "--bucket=month", "--read-back"]
    command += [f"--duration={duration_s}s", f"--json={chosen.out}/report.json"]
    command += [f"--history={chosen.out}/history.jsonl"]
    with (
        Watch(site, chosen.out / "seen.jsonl") as watch,
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as load,
    ):
        try:
            assert load.stderr
            for line in load.stderr:
                print(line, end="", flush=True)
                if "measuring for" in line:
                    break
            full_at = time.time() + filling_s
            watch.note(full_at=full_at, turnover_s=turnover_s, turnovers=chosen.turnovers)
            rule = ["kh://month/output/", f"--after={chosen.keep}s"]
            run(chosen.keelhaul, "admin", "expire", *rule, site.config)
            Story(site, watch, machine(chosen)).tell(full_at, chosen.turnovers * turnover_s)
            print(load.communicate()[1], end="")
            site.await_settled()
        finally:
            load.kill()


def main() -> None:
    chosen = options()
    chosen.out.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    machines = [machine(chosen)] * 12
    with start(chosen.keelhaul, machines, SETTINGS + chosen.set, gateways=3) as site:
        try:
            live_through(site, chosen)
        finally:
            for log in site.folder.glob("nodes/*/log"):
                shutil.copy(log, chosen.out / f"{log.parent.name}.log")
    check = [chosen.checker, chosen.out / "history.jsonl", "--min-success=1"]
    checked = subprocess.run([*check, f"--expire=output/={chosen.keep}s"], check=False)
    report = json.loads((chosen.out / "report.json").read_text())
    seen = [json.loads(line) for line in (chosen.out / "seen.jsonl").read_text().splitlines()]
    misses = figures.judge(report, seen, chosen.out / "month.csv")
    misses += ["the checker did not pass"] * bool(checked.returncode)
    sys.exit("\n".join(misses) or 0)


main()
