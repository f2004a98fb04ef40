"""Builds in turn, each at several loads. The machines keep in step by their wall clocks alone."""

from argparse import Namespace
from pathlib import Path

from .layout import Layout
from .machine import bench, part, serving, wait_until

START, PREFILL, WARMUP, SLACK = 10, 12, 8, 14
"""The seconds that are left for each stage. A load gives its last operations ten to end in."""


def run_client(layout: Layout, options: Namespace, build: Path, out: Path, start: float) -> None:
    def offer(load: str, since: float, seconds: float, *more: str) -> None:
        """One load: a percentage of the ceiling, or `flat`."""
        share = 0.4 if load == "flat" else int(load) / 100
        file = options.data / "load.toml"
        file.write_text(layout.workload(share * options.ceiling * 1e6, load == "flat"))
        wait_until(since)
        bench(build, out, seconds, file, part(layout, options.me), *more)

    fill = ["--warmup=0s", "--duration=10ms", "--only=small-get,slow-get,range"]
    offer("100", start + START, PREFILL, *fill)
    for number, load in enumerate(options.loads):
        more = ["--no-prefill", f"--json={out / load}.json"]
        more += [f"--warmup={WARMUP}s", f"--duration={options.seconds}s"]
        since = start + START + PREFILL + number * load_time(options)
        offer(load, since, load_time(options) + 10, *more)


def load_time(options: Namespace) -> int:
    return WARMUP + int(options.seconds) + SLACK


def play(layout: Layout, options: Namespace) -> None:
    """Each turn runs every load on a new cluster of one build."""
    start = options.start
    for number, name in enumerate(options.builds * options.rounds):
        end = start + START + PREFILL + len(options.loads) * load_time(options) + 8
        out = options.out / f"{number:02}-{name}"
        wait_until(start)
        with serving(layout, options, name, out) as build:
            if options.me in layout.machines("client"):
                run_client(layout, options, build, out, start)
            wait_until(end - 3)
        start = end
