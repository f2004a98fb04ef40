"""Times flushes on their way to followers, and says what that costs. docs/benchmarks/live.md has the method."""

import argparse
import json
import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from .compare import usage
from .compare.plans import ROOT, SMALL_ONLY, plan_for
from .compare.processes import pinned
from .compare.systems import keelhaul
from .compare.systems.common import Setup


class Row(NamedTuple):
    workload: str
    gateways: int
    flags: tuple[str, ...] = ()
    beside_farm: bool = False


ROLES = ("gateway", "storage", "catalog", "client")
ROWS = {
    "idle": Row("live-delay", 2),
    "farm": Row("live-delay", 2, beside_farm=True),
    "control": Row("live-channels", 4, SMALL_ONLY),
    "channels": Row("live-channels", 4),
    "radio": Row("live-radio", 4),
    "crowd": Row("live-crowd", 4),
}


def measure(row: Row, options: argparse.Namespace, stack: ExitStack) -> str:
    cores = sorted(os.sched_getaffinity(0))
    servers, clients = cores[: len(cores) * 3 // 4], cores[len(cores) * 3 // 4 :]
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
    setup = Setup(options.keelhaul, folder, servers, row.gateways, "1GiB", options.set)
    cluster = stack.enter_context(keelhaul.start(setup))

    def start(workload: str, seconds: int, *flags: str) -> subprocess.Popen[bytes]:
        """Returns when its warm-up begins."""
        command = [options.keelhaul, "bench", plan_for(workload).file, *cluster.flags, *flags]
        command += [f"--duration={seconds}s", f"--json={folder / workload}.json"]
        process = subprocess.Popen(
            pinned(command, clients), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        stack.enter_context(process)
        stack.callback(process.kill)
        assert process.stdout and any(b"warming up" in line for line in process.stdout), command
        return process

    def report(workload: str, process: subprocess.Popen[bytes]) -> Any:
        said = process.communicate()[0]
        assert process.returncode == 0, said
        return json.loads((folder / f"{workload}.json").read_text())

    # `farm-mix` is one gateway's share of the farm, and each gateway gets that much.
    share = f"--clients={15 * row.gateways}"
    farm = start("farm-mix", options.seconds + 2, share) if row.beside_farm else None
    generator = start(row.workload, options.seconds, *row.flags)
    watch = usage.Watch(cluster.servers | {"client": [generator.pid]})
    with watch.running():
        result = report(row.workload, generator)
    figures = [describe(name, it, options.seconds) for name, it in result["classes"].items()]
    if farm:
        classes = report("farm-mix", farm)["classes"]
        figures += [
            describe(it, classes[it], options.seconds + 2) for it in ["slow-put", "slow-get"]
        ]
    began = result["start_unix_s"]
    busy = watch.cpu_seconds(began, began + options.seconds)
    figures.append("cores " + " ".join(f"{it} {busy[it] / options.seconds:.2f}" for it in ROLES))
    return "; ".join([*figures, f"peak {max(watch.peak_memory.values()) >> 20} MiB"])


def describe(name: str, figures: dict[str, Any], seconds: int) -> str:
    if name.startswith("small"):
        text = f"{name} p99 {figures['p99_ms']:.2f}"
    else:
        text = f"{name} {figures['bytes'] / seconds / 1e6:.4g} MB/s"
    if figures["delay_p99_ms"]:
        text += f" p50 {figures['delay_p50_ms']:.1f} p99 {figures['delay_p99_ms']:.1f}"
    faults = ["errors", "unfinished", "aborted", "not_found", "warmup_errors"]
    return text + "".join(f" {it.upper()} {figures[it]}" for it in faults if figures[it])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--keelhaul", type=Path, default=ROOT / "target/release/keelhaul")
    parser.add_argument("--scratch", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.FIELD=VALUE")
    options = parser.parse_args()
    for name in options.only:
        with ExitStack() as stack:
            print(f"{name}: {measure(ROWS[name], options, stack)}", flush=True)


if __name__ == "__main__":
    main()
