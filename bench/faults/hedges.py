"""How many calls are sent twice when nothing is wrong."""

import argparse
import json

from . import load
from .cluster import Farm

GOAL = 0.01


def main(options: argparse.Namespace) -> bool:
    """Says whether the goal is met. A retry counts too, so the figure is a bound."""
    with Farm(options.members) as farm:
        farm.bench(load.mixed(1))()
        history = farm.root / "history"
        workload = load.mixed(options.seconds, options.scale)
        farm.bench(workload, "--no-prefill", "--history", history)()
        with history.open() as lines:
            attempts = [it for it in map(json.loads, lines) if it["type"] == "attempt"]
    calls = sum("result" in it for it in attempts)
    more = len(attempts) - calls
    print(f"{calls} calls made {more} further attempts: {more / calls:.3%}")
    return more < GOAL * calls
