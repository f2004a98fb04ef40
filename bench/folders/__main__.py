"""Measures `run`, `mount` and `notify`. docs/benchmarks/folders.md has the method."""

import argparse
from pathlib import Path

from ..compare.plans import ROOT
from . import events, kills, routes, stalled
from .scene import Scene

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--keelhaul", type=Path, default=ROOT / "target/release/keelhaul")
parser.add_argument("--scratch", help="where the cluster and the spools keep their data")
parser.set_defaults(grace="5s")
commands = parser.add_subparsers(required=True)
for module in (routes, stalled, events, kills):
    command = commands.add_parser(module.__name__.rpartition(".")[2], help=module.__doc__)
    module.add_options(command)
    command.set_defaults(measure=module.measure)
options = parser.parse_args()
with Scene(options.keelhaul.absolute(), options.scratch, options.grace) as scene:
    options.measure(scene, options)
