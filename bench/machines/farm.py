"""The whole farm on one build: beside its control, or recorded for the checker through faults."""

import multiprocessing
import time
from argparse import Namespace
from pathlib import Path

from .layout import Layout
from .machine import bench, part, serving, wait_until
from .sample import sample

WORKLOAD = Path(__file__).parent.parent / "workloads/farm-cluster.toml"
START = 15
"""The seconds in which the servers start."""
BUCKET = "--bucket=farm"


def run_client(layout: Layout, options: Namespace, build: Path, out: Path) -> None:
    def run(*words: object) -> None:
        bench(build, out, options.start + options.lasts - time.time(), BUCKET, *words)

    file = options.data / "load.toml"
    text = options.workload.read_text()
    if options.drop_at is not None:
        text += f'[[event]]\nat = "{options.drop_at}s"\naction = "reconnect"\non_clients = 1.0\n'
    file.write_text(text)
    share = [file, part(layout, options.me), f"--scale={options.scale}"]
    full = [f"--warmup={options.warmup}s", f"--duration={options.seconds}s"]
    full.append(f"--json={out}/farm.json")
    wait_until(options.start + START)
    if options.histories:
        history = f"--history={build}/history.jsonl"
        run(*share, *full, history, "--read-back", "--upload")
        if options.me == layout.machines("client")[0]:
            run(f"--gather={options.histories}")
    else:
        run(*share, "--warmup=0s", "--duration=10ms", "--only=small-get,slow-get,master-range")
        control = ["--only=small-get,small-put", "--warmup=5s", "--duration=20s"]
        run(*share, "--no-prefill", *control, f"--json={out}/control.json")
        run(*share, "--no-prefill", *full)


def play_farm(layout: Layout, options: Namespace) -> None:
    out = options.out / f"{options.build}-{'faults' if options.histories else 'steady'}"
    wait_until(options.start)
    with serving(layout, options, options.build, out) as build:
        # In a thread it would delay the plain round trips.
        arguments = layout, options.me, out / "samples.jsonl"
        multiprocessing.get_context("spawn").Process(
            None, sample, args=arguments, daemon=True
        ).start()
        if options.me in layout.machines("client"):
            run_client(layout, options, build, out)
        wait_until(options.start + options.lasts)
