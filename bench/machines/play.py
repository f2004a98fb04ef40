"""One machine's part in a run. The machines keep in step by their wall clocks alone."""

import json
import shutil
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from . import plain
from .layout import Layout

START, PREFILL, WARMUP, SLACK = 10, 12, 8, 14
"""The seconds that are left for each stage. A load gives its last operations ten to end in."""


def wait_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def watch(layout: Layout, options: Namespace) -> None:
    """Writes a line each second: the machine's counters, a plain sync, and plain round trips."""
    with open(options.out / "machine.jsonl", "a", buffering=1) as out:
        while True:
            at, trips = time.time(), []
            while time.time() < at + 1:
                trips.append(plain.round_trip(layout.machines("gateway")[0]))
                time.sleep(0.02)
            ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
            line = {"at": at, "trips": trips, "sync": plain.sync(options.data), "ticks": ticks}
            print(json.dumps(line), file=out)


def offer(layout: Layout, options: Namespace, build: Path, load: str, *more: str) -> list[str]:
    """The command for one load: a percentage of the ceiling, or `flat`."""
    share = 0.4 if load == "flat" else int(load) / 100
    file = options.data / "load.toml"
    file.write_text(layout.workload(share * options.ceiling * 1e6, load == "flat"))
    config = build / "farm/client.toml"
    return [str(build / "keelhaul"), "bench", str(file), f"--config={config}", *more]


def run_client(layout: Layout, options: Namespace, build: Path, out: Path, start: float) -> None:
    clients = layout.machines("client")
    part = f"--part={clients.index(options.me)}/{len(clients)}"

    def bench(words: list[str], since: float, seconds: float) -> None:
        wait_until(since)
        with open(out / "client.log", "a") as log:
            limit = ["timeout", "--signal=KILL", str(seconds)]
            subprocess.run([*limit, *words], stdout=log, stderr=log, check=False)

    fill = ["--warmup=0s", "--duration=10ms", "--only=small-get,slow-get,range"]
    bench(offer(layout, options, build, "100", part, *fill), start + START, PREFILL)
    for number, load in enumerate(options.loads):
        more = [part, "--no-prefill", f"--json={out / load}.json"]
        more += [f"--warmup={WARMUP}s", f"--duration={options.seconds}s"]
        since = start + START + PREFILL + number * load_time(options)
        bench(offer(layout, options, build, load, *more), since, load_time(options) + 10)


def load_time(options: Namespace) -> int:
    return WARMUP + int(options.seconds) + SLACK


def turn(layout: Layout, options: Namespace, name: str, out: Path, start: float) -> float:
    """Runs every load on a new cluster of one build, and gives the time at which that ends."""
    build, servers = options.data / name, []
    end = start + START + PREFILL + len(options.loads) * load_time(options) + 8
    shutil.copytree(options.folder / name, build)
    out.mkdir()
    wait_until(start)
    try:
        for node, role in layout.nodes_on(options.me):
            words = [build / "keelhaul", role, "--config", build / f"farm/nodes/{node}/config.toml"]
            with open(out / f"{node}.log", "w") as log:
                if role == "catalog":
                    subprocess.run([*words, "--create"], stdout=log, stderr=log, check=True)
                servers.append(subprocess.Popen(words, stdout=log, stderr=log))
        if options.me in layout.machines("client"):
            run_client(layout, options, build, out, start)
        wait_until(end - 3)
    finally:
        for server in servers:
            server.kill()
            server.wait()
        shutil.rmtree(build)
    return end


def play(layout: Layout, options: Namespace) -> None:
    plain.in_background(plain.echo, options.me)
    plain.in_background(watch, layout, options)
    start = options.start
    for number, name in enumerate(options.builds * options.rounds):
        start = turn(layout, options, name, options.out / f"{number:02}-{name}", start)
