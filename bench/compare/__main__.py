"""python3 -m bench.compare: measures Keelhaul and its peers. Flags after `--` go to `keelhaul bench`."""

import argparse
import dataclasses
import datetime
import json
import os
import re
import resource
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from . import catalog, coding, drills, faults, floor, interfaces, reads, sizes, tables, thumbnails
from .failover import FAULTS, elections, longest_waits
from .figures import number, one_line, values
from .plans import PLANS, ROOT, plan_for
from .processes import Failed, run
from .systems import SYSTEMS
from .trial import Rig, trial

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()


def measure(options: argparse.Namespace, rig: Rig) -> int:
    """Runs one workload once. Its figures come last, for comparing commits."""
    plan = plan_for(options.workload)
    plan = dataclasses.replace(plan, gateways=options.gateways or plan.gateways)
    if options.control and not plan.control:
        sys.exit(f"{plan.name} has no control")
    controls = [True, False] if options.control else [False]
    trials = [trial(rig, options.system, plan, control, show=True) for control in controls]
    print("", *map(one_line, trials), sep="\n")
    for key in tables.CONTROLLED:
        if len(both := values(trials, key)) == 2 and both[0]:
            print(f"{key}_over_control={number(both[1] / both[0])}")
    return int(any("failure" in one for one in trials) or any(values(trials, "wrong")))


def compare(options: argparse.Namespace, rig: Rig) -> int:
    """Runs workloads on each system in turn, several times, and then draws the results."""
    systems = [system for system in options.systems if SYSTEMS[system].is_installed()]
    for missing in set(options.systems) - set(systems):
        print(f"{missing} is not installed, and is left out (see bench/README.md)")
    results = {"setting": describe(rig, options.rounds), "trials": []}
    results["floors"] = [floor.measure(rig) for _ in range(options.rounds)]
    results_file(options).parent.mkdir(parents=True, exist_ok=True)
    for plan in map(plan_for, options.workloads):
        for round_ in range(1, options.rounds + 1):
            # Each round starts with another system, so that none always follows the same one.
            shift = (round_ - 1) % len(systems)
            for system in systems[shift:] + systems[:shift]:
                if system != "keelhaul" and not plan.for_peers:
                    continue
                for control in [True, False] if plan.control else [False]:
                    result = trial(rig, system, plan, control) | {"round": round_}
                    print(f"{plan.name}, {system}, round {round_}: {one_line(result)}", flush=True)
                    results["trials"].append(result)
                    results_file(options).write_text(json.dumps(results) + "\n")
    if options.interfaces:
        results["interfaces"] = interfaces.measure(
            rig, [TARGET], options.rounds, list(interfaces.CASES), options.interfaces
        )
        results_file(options).write_text(json.dumps(results) + "\n")
    return draw(options, rig)


def clients(options: argparse.Namespace, rig: Rig) -> int:
    """Times each library and `cp`, with this build and an earlier one in turn."""
    targets = [*map(Path.resolve, options.before), TARGET]
    interfaces.measure(rig, targets, options.rounds, options.only, options.interfaces)
    return 0


def names(options: argparse.Namespace, rig: Rig) -> int:
    """Loads the catalog from 40 gateways, with this build and an earlier one in turn."""
    results = []
    for _ in range(options.rounds):
        for name in options.only or catalog.ROWS:
            for label, build in builds(options, rig).items():
                results.append(catalog.run(build, name))
                print(label + catalog.line(name, results[-1]), flush=True)
    return int(any("failure" in one for one in results) or any(values(results, "wrong")))


def coded(options: argparse.Namespace, rig: Rig) -> int:
    """Measures the byte path against its floors, with this build and an earlier one in turn."""
    return run_rows(coding.ROWS, options, rig)


def reading(options: argparse.Namespace, rig: Rig) -> int:
    """Measures bulk reads from a gateway's cache, the page cache and the disk, and a copy."""
    return run_rows(reads.ROWS, options, rig)


def run_rows(
    rows: dict[str, Callable[[Rig], coding.Figures]], options: argparse.Namespace, rig: Rig
) -> int:
    is_bad = False
    for name in options.only or rows:
        for _ in range(options.rounds):
            for label, build in builds(options, rig).items():
                try:
                    print(label + faults.line(name, rows[name](build)), flush=True)
                except Failed as failure:
                    print(f"{label}{name} failure: {failure}", flush=True)
                    is_bad = True
    return int(is_bad)


def relay(_: argparse.Namespace, rig: Rig) -> int:
    """Prints the floors: the bare relay's figures, and the disk's speed."""
    for work in floor.WORKS:
        print(faults.line(work, floor.relay(rig, work)), flush=True)
    print(faults.line("disk", {"mb_s": floor.write_speed(rig.scratch) / 1e6}))
    return 0


def builds(options: argparse.Namespace, rig: Rig) -> dict[str, Rig]:
    """Those to run in turn, by the label of their lines."""
    if not options.before:
        return {"": rig}
    return {"before: ": dataclasses.replace(rig, keelhaul=options.before.resolve()), "after: ": rig}


def endure(options: argparse.Namespace, rig: Rig) -> int:
    """Kills, pauses or slows a node under farm-peak, and tells what small operations suffered."""
    is_bad = False
    for scenario in options.only or faults.SCENARIOS:
        try:
            figures = faults.endure(rig, scenario)
            print(faults.line(scenario, figures), flush=True)
            is_bad |= figures["errors"] + figures["wrong"] > 0
        except Failed as failure:
            print(f"{scenario} failure: {failure}", flush=True)
            is_bad = True
    return int(is_bad)


def failover(options: argparse.Namespace, rig: Rig) -> int:
    """Kills, pauses or restarts a node many times, and gives the longest small waits."""
    is_bad = False
    for fault in options.only:
        figures = longest_waits(rig, options.workload, fault, options.trials, options.beside_paused)
        print(faults.line(fault, figures), flush=True)
        is_bad |= figures["errors"] + figures["wrong"] > 0
    return int(is_bad)


def steadiness(options: argparse.Namespace, rig: Rig) -> int:
    """Overloads a cluster for a long time, and fails if its catalog has an election."""
    figures = elections(rig, round(60 * options.minutes))
    print(faults.line("steadiness", figures))
    return int(figures["elections"] + figures["wrong"] > 0)


def drill(options: argparse.Namespace, rig: Rig) -> int:
    """8 GB through pipes, a reconnect storm, a long or slow link, too much work, and so on."""
    figures = drills.DRILLS[options.name](rig)
    print(faults.line(options.name, figures))
    return 1 if figures["wrong"] else 0


def alone(_: argparse.Namespace, rig: Rig) -> int:
    """Times one stream, with objects on each side of every internal boundary."""
    for line in sizes.sweep(rig):
        print(line, flush=True)
    return 0


def copy(options: argparse.Namespace, rig: Rig) -> int:
    """Times `keelhaul cp -r` of 20,000 thumbnails, and the aws CLI and rclone on Ceph."""
    for tool, seconds in thumbnails.race(rig, options.tools):
        print(f"{tool}_s={number(seconds)}", flush=True)
    return 0


def draw(options: argparse.Namespace, _: Rig) -> int:
    """Writes the page's tables and plots from the saved results."""
    from . import plots  # Nothing else needs matplotlib.

    results = json.loads(results_file(options).read_text())
    drawn = plots.draw_all(results["trials"], results_file(options).parent)
    links = [str(path.relative_to(options.page.parent)) for path in drawn]
    libraries = interfaces.markdown(results["interfaces"]) if "interfaces" in results else ""
    tables.replace_section(options.page, tables.markdown(results, links) + libraries)
    print(f"wrote {options.page}")
    return 0


def results_file(options: argparse.Namespace) -> Path:
    return options.page.with_suffix("") / "results.json"


def describe(rig: Rig, rounds: int) -> str:
    try:
        commit = run("git", "-C", ROOT, "describe", "--always", "--dirty", "--exclude=*").strip()
    except (Failed, FileNotFoundError):
        commit = "unknown"
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
    changes = " ".join(rig.settings + rig.flags)
    return (
        f"Commit `{commit}`, {datetime.date.today()}, {rounds} rounds, on one machine"
        f" ({model[1] if model else os.uname().machine}, {memory} GiB) over loopback, with one"
        f" disk. Servers had {len(rig.server_cores)} cores and the client"
        f" {len(rig.client_cores)}. Keelhaul's gateways had {rig.gateway_memory} each."
        + (f" **Not the standard runs:** `{changes}`." if changes else "")
    )


def parser() -> argparse.ArgumentParser:
    rig = argparse.ArgumentParser(add_help=False)
    rig.add_argument(
        "--keelhaul", type=Path, default=TARGET / "release/keelhaul", help="the binary"
    )
    rig.add_argument("--relay", type=Path, default=TARGET / "release/keelhaul-bare-relay")
    rig.add_argument("--scratch", type=Path, default=Path("/var/tmp"), help="on the disk to test")
    rig.add_argument("--client-cores", type=int, help="by default a quarter; 0 shares them all")
    rig.add_argument("--gateway-memory", default="1GiB")
    rig.add_argument("--set", action="append", default=[], help="as for `keelhaul cluster up`")
    page = argparse.ArgumentParser(add_help=False)
    page.add_argument("--page", type=Path, default=ROOT / "docs/benchmarks.md")

    top = argparse.ArgumentParser(prog="python3 -m bench.compare", description=__doc__)
    commands = top.add_subparsers(required=True)

    def command(action, *parents: argparse.ArgumentParser) -> argparse.ArgumentParser:
        added = commands.add_parser(action.__name__, help=action.__doc__, parents=[rig, *parents])
        added.set_defaults(action=action)
        return added

    one = command(measure)
    one.add_argument("workload", help="a name in bench/workloads/, or a .toml file")
    one.add_argument("--system", choices=SYSTEMS, default="keelhaul")
    one.add_argument("--control", action="store_true", help="run the workload's control first")
    one.add_argument("--gateways", type=int, help="in place of the workload's usual number")
    many = command(compare, page)
    many.add_argument("workloads", nargs="*", default=list(PLANS))
    many.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    many.add_argument("--rounds", type=int, default=3)
    for action, choices in ((names, catalog.ROWS), (coded, coding.ROWS), (reading, reads.ROWS)):
        rows = command(action)
        rows.add_argument("--only", nargs="+", choices=choices)
        rows.add_argument("--before", type=Path, help="an earlier build's binary, to compare with")
        rows.add_argument("--rounds", type=int, default=1)
    each = command(clients)
    each.add_argument("--only", nargs="+", choices=interfaces.CASES, default=list(interfaces.CASES))
    each.add_argument("--before", nargs="+", type=Path, default=[], help="earlier target folders")
    each.add_argument("--rounds", type=int, default=3)
    for it in (many, each):
        it.add_argument("--interfaces", nargs="*", choices=interfaces.ALL, default=interfaces.ALL)
    command(relay)
    command(drill).add_argument("name", choices=drills.DRILLS)
    command(endure).add_argument("--only", nargs="+", choices=faults.SCENARIOS)
    repeated = command(failover)
    repeated.add_argument("--only", nargs="+", choices=["none", *FAULTS], default=["none", *FAULTS])
    repeated.add_argument("--trials", type=int, default=20)
    repeated.add_argument("--workload", default="failover", choices=["failover", "farm-peak"])
    repeated.add_argument("--beside-paused", action="store_true", help="a paused storage node")
    command(steadiness).add_argument("--minutes", type=float, default=30)
    command(alone)
    tools = list(thumbnails.TOOLS)
    command(copy).add_argument("--tools", nargs="+", choices=tools, default=tools)
    command(draw, page)
    return top


def make_rig(options: argparse.Namespace, flags: list[str]) -> Rig:
    cores = sorted(os.sched_getaffinity(0))
    for_client = len(cores) // 4 if options.client_cores is None else options.client_cores
    servers, client = (cores[:-for_client], cores[-for_client:]) if for_client else (cores, cores)
    keelhaul, scratch = options.keelhaul.resolve(), options.scratch.resolve()
    scratch.mkdir(parents=True, exist_ok=True)
    memory, bare_relay = options.gateway_memory, options.relay.resolve()
    return Rig(keelhaul, scratch, servers, client, memory, options.set, flags, bare_relay)


def main(words: list[str]) -> int:
    split = words.index("--") if "--" in words else len(words)
    options = parser().parse_args(words[:split])
    # The peers need a socket for each stream, and inherit this limit.
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # Unwinding stops the servers and deletes their data.
    for stop in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(stop, lambda *_: sys.exit(1))
    return options.action(options, make_rig(options, words[split + 1 :]))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
