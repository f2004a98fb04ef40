"""Compares builds on separate machines. See bench/README.md."""

import argparse
import dataclasses
import json
import shutil
import subprocess
from pathlib import Path

from . import plain
from .farm import WORKLOAD, play_farm
from .layout import UPLOADS, Layout
from .machine import wait_until, watch
from .play import play
from .summary import each_machine, each_second, summarise
from .table import table


def prepare(options: argparse.Namespace) -> None:
    options.folder.mkdir(parents=True)
    layout = Layout(options.hosts, options.machines, options.shards)
    (options.folder / "layout.json").write_text(json.dumps(dataclasses.asdict(layout)))
    topology = options.folder / "topology.toml"
    topology.write_text(layout.topology())
    for name, program in (it.split("=", 1) for it in options.build):
        build = options.folder / name
        build.mkdir()
        shutil.copy(program, build / "keelhaul")
        subprocess.run([program, "generate", topology, build / "farm"], check=True)


def find_ceiling(layout: Layout, options: argparse.Namespace) -> None:
    if options.me not in layout.machines("client"):
        plain.in_background(plain.serve, layout, options.me)
        wait_until(options.start + options.seconds + 2)
        return
    wait_until(options.start)
    down = plain.ceiling(layout, options.me, options.seconds) / 1e6
    print(f"{down:.0f} MB/s down, beside {UPLOADS * down:.0f} up")


def arguments() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m bench.machines", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    first = commands.add_parser("prepare", help="write the folder that every machine needs")
    first.add_argument("folder", type=Path)
    first.add_argument("hosts", nargs="+")
    first.add_argument("--build", action="append", required=True, metavar="NAME=PROGRAM")
    roles = ("CATALOG", "GATEWAYS", "STORAGE", "CLIENTS")
    first.add_argument("--machines", nargs=4, type=int, default=[3, 3, 6, 4], metavar=roles)
    first.add_argument("--shards", type=int, default=1)
    ceiling = commands.add_parser("ceiling", help="on every machine: what plain TCP carries")
    run = commands.add_parser("run", help="on every machine: the builds in turn")
    farm = commands.add_parser("farm", help="on every machine: the whole farm")
    for command, seconds in (ceiling, 15), (run, 15), (farm, 180):
        command.add_argument("folder", type=Path)
        command.add_argument("--me", required=True, help="this machine, among the hosts")
        command.add_argument("--start", type=float, required=True, help="a Unix time")
        command.add_argument("--seconds", type=int, default=seconds, help="of each load")
    for command in run, farm:
        command.add_argument("--data", type=Path, required=True, help="on the disk to use")
        command.add_argument("--out", type=Path, required=True)
    run.add_argument("--builds", nargs="+", required=True)
    run.add_argument("--ceiling", type=float, required=True, help="MB/s down, of all clients")
    run.add_argument("--loads", nargs="+", default=["0", "70", "95", "flat"])
    run.add_argument("--rounds", type=int, default=3)
    farm.add_argument("--build", required=True)
    farm.add_argument("--lasts", type=int, default=360, help="seconds until the servers stop")
    farm.add_argument("--warmup", type=int, default=45, help="slow uploads send nothing at first")
    farm.add_argument("--workload", type=Path, default=WORKLOAD)
    farm.add_argument("--scale", type=float, default=1)
    farm.add_argument("--histories", type=Path, help="record, and gather here on the first client")
    farm.add_argument("--drop-at", type=int, help="the second at which all connections drop")
    last = commands.add_parser("summary", help="print a table")
    last.add_argument("outs", nargs="+", type=Path, help="the --out of every machine")
    last.add_argument("--each", choices=["second", "machine"], help="print CSV, in more detail")
    where = commands.add_parser("table", help="print where one build's time went in `farm`")
    where.add_argument("outs", nargs="+", type=Path, help="the --out of every machine")
    where.add_argument("--build", required=True)
    return parser


def main() -> None:
    parser = arguments()
    options = parser.parse_args()
    if options.command == "prepare":
        if len(options.hosts) != sum(options.machines) or options.machines[0] < 3:
            parser.error("--machines must add up to the hosts, with three or more for the catalog")
        return prepare(options)
    if options.command == "summary":
        report = {None: summarise, "second": each_second, "machine": each_machine}[options.each]
        return report(options.outs)
    if options.command == "table":
        return table([it / f"{options.build}-steady" for it in options.outs])
    layout = Layout(**json.loads((options.folder / "layout.json").read_text()))
    if options.me not in layout.hosts:
        parser.error(f"{options.me} is not among the hosts of {options.folder}")
    if options.command == "ceiling":
        return find_ceiling(layout, options)
    for folder in options.data, options.out:
        folder.mkdir(parents=True, exist_ok=True)
    plain.in_background(watch, layout, options)
    return (play if options.command == "run" else play_farm)(layout, options)


main()
