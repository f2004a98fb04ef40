"""What every schedule needs on one machine: its servers, and a record of how it fared."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from argparse import Namespace
from collections.abc import Iterator
from pathlib import Path

from . import plain
from .layout import PORTS, Layout


def wait_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def metrics(host: str, port: int) -> dict[str, float]:
    """Those of the node on that port that are not zero, or none if it does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{host}:{port + 1}/metrics", None, 2) as page:
            text = page.read().decode()
    except OSError:
        return {}
    pairs = re.findall(r"^keelhaul_((?!bucket_).*) (\S+)$", text, re.MULTILINE)
    return {name: float(value) for name, value in pairs if float(value)}


def gateway_bytes(host: str) -> float | None:
    """What its gateway has uploaded and downloaded since it started, if it answers."""
    found = metrics(host, PORTS["gateway"])
    return sum(found.get(f"{it}loaded_bytes_total", 0) for it in ("up", "down")) if found else None


def watch(layout: Layout, options: Namespace) -> None:
    """Writes a line each second: the machine's counters, a plain sync, and plain round trips."""
    plain.in_background(plain.echo, options.me)
    plain.in_background(plain.hang_up, options.me)
    with open(options.out / "machine.jsonl", "a", buffering=1) as out:
        while True:
            at, trips = time.time(), []
            while time.time() < at + 1:
                if options.me in layout.machines("client"):
                    trips.append(round(plain.round_trip(layout.gateway_of(options.me)), 5))
                time.sleep(0.02)
            ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
            line = {"at": at, "trips": trips, "sync": plain.sync(options.data), "ticks": ticks}
            if options.me in layout.machines("gateway"):
                line["carried"] = [gateway_bytes(options.me), time.time()]
            print(json.dumps(line), file=out)


@contextlib.contextmanager
def serving(layout: Layout, options: Namespace, name: str, out: Path) -> Iterator[Path]:
    """Runs this machine's nodes of one build, and gives that build's folder.

    Their data is removed afterwards. If a power cut prevented that, they start on it again.
    """
    build, servers = options.data / out.name, []
    is_new = not build.exists()
    if is_new:
        shutil.copytree(options.folder / name, build)
        os.sync()
    out.mkdir(exist_ok=True)
    try:
        for node in layout.nodes_on(options.me):
            config = build / f"farm/nodes/{node.name}/config.toml"
            words = [build / "keelhaul", node.role, "--config", config]
            with open(out / f"{node.name}.log", "a") as log:
                if is_new and node.role == "catalog":
                    subprocess.run([*words, "--create"], stdout=log, stderr=log, check=True)
                servers.append(subprocess.Popen(words, stdout=log, stderr=log))
        yield build
    finally:
        for server in servers:
            server.kill()
            server.wait()
        shutil.rmtree(build)


def bench(build: Path, out: Path, seconds: float, *words: object) -> None:
    """Runs the load generator, for so many seconds at most."""
    command = ["timeout", "--signal=KILL", max(1, seconds), build / "keelhaul", "bench", *words]
    command.append(f"--config={build}/farm/client.toml")
    with open(out / "client.log", "a") as log:
        subprocess.run(list(map(str, command)), stdout=log, stderr=log, check=False)


def part(layout: Layout, host: str) -> str:
    clients = layout.machines("client")
    return f"--part={clients.index(host)}/{len(clients)}"
