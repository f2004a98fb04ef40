"""Compares builds on separate machines. See bench/README.md."""

import argparse
import shutil
import subprocess
from pathlib import Path

from . import plain
from .layout import UPLOADS, Layout
from .play import play, wait_until
from .summary import summarise


def prepare(options: argparse.Namespace) -> None:
    options.folder.mkdir(parents=True)
    (options.folder / "hosts").write_text("\n".join(options.hosts))
    topology = options.folder / "topology.toml"
    topology.write_text(Layout(options.hosts).topology())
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
    down = plain.ceiling(layout, options.seconds) / 1e6
    print(f"{down:.0f} MB/s down, beside {UPLOADS * down:.0f} up")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.machines", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    first = commands.add_parser("prepare", help="write the folder that every machine needs")
    first.add_argument("folder", type=Path)
    first.add_argument("hosts", nargs="+", help="ten or more")
    first.add_argument("--build", action="append", required=True, metavar="NAME=PROGRAM")
    ceiling = commands.add_parser("ceiling", help="on every machine: what plain TCP carries")
    run = commands.add_parser("run", help="on every machine: the builds in turn")
    for command in ceiling, run:
        command.add_argument("folder", type=Path)
        command.add_argument("--me", required=True, help="this machine, among the hosts")
        command.add_argument("--start", type=float, required=True, help="a Unix time")
        command.add_argument("--seconds", type=int, default=15, help="of each load")
    run.add_argument("--builds", nargs="+", required=True)
    run.add_argument("--ceiling", type=float, required=True, help="MB/s down, of all clients")
    run.add_argument("--loads", nargs="+", default=["0", "70", "95", "flat"])
    run.add_argument("--rounds", type=int, default=3)
    run.add_argument("--data", type=Path, required=True, help="a folder on the disk to use")
    run.add_argument("--out", type=Path, required=True)
    last = commands.add_parser("summary", help="print a table")
    last.add_argument("outs", nargs="+", type=Path, help="the --out of every machine")
    options = parser.parse_args()

    if options.command == "prepare":
        if len(options.hosts) < 10:
            parser.error("it takes ten hosts or more")
        return prepare(options)
    if options.command == "summary":
        return summarise(options.outs)
    layout = Layout((options.folder / "hosts").read_text().split())
    if options.me not in layout.hosts:
        parser.error(f"{options.me} is not among the hosts of {options.folder}")
    if options.command == "ceiling":
        return find_ceiling(layout, options)
    for folder in options.data, options.out:
        folder.mkdir(parents=True, exist_ok=True)
    return play(layout, options)


main()
