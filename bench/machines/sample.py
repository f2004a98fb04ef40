"""Records what one machine of the farm is doing: its counters, its programs, and their metrics."""

import json
import os
import random
import socket
import subprocess
import time
from pathlib import Path

from . import plain
from .layout import Layout
from .machine import metrics

EVERY_S = 3
Trip = tuple[str, float, float]
"""The role of a machine, and a round trip to it in ms: between programs, and between kernels."""


def programs() -> dict[str, list[int]]:
    """Of each role or other program: user and kernel ticks, ms of waiting for a core, wake-ups."""
    found: dict[str, list[int]] = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            name, rest = (folder / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            ticks = [int(it) for it in rest.split()[11:13]]
            if name == "keelhaul":
                name = (folder / "cmdline").read_text().split("\0")[1]
            elif sum(ticks) < 50:
                continue
            threads = [file.read_text().split() for file in folder.glob("task/*/schedstat")]
        except (OSError, IndexError):
            continue
        waited, woken = (sum(int(it[place]) for it in threads) for place in (1, 2))
        figures = [*ticks, waited // 10**6, woken]
        found[name] = [a + b for a, b in zip(found.get(name, [0] * 4), figures, strict=True)]
    return found


def counters() -> dict[str, object]:
    def rows(name: str) -> list[list[str]]:
        return [line.split() for line in Path("/proc", name).read_text().splitlines()]

    return {
        "ticks": [int(it) for it in rows("stat")[0][1:9]],
        # Bytes and packets, of both directions together.
        "links": {
            it[0]: [int(it[1]) + int(it[9]), int(it[2]) + int(it[10])] for it in rows("net/dev")[2:]
        },
        # The ms in which it had work.
        "disks": {it[2]: [int(it[12])] for it in rows("diskstats") if int(it[9])},
    }


def link_to(host: str) -> str:
    route = subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(host)])
    return str(json.loads(route)[0]["dev"])


def ping(layout: Layout, role: str, trips: list[Trip]) -> None:
    while True:
        host = random.choice(layout.machines(role))
        trips.append((role, 1000 * plain.round_trip(host), 1000 * plain.kernel_round_trip(host)))
        time.sleep(0.2)


def sample(layout: Layout, host: str, out: Path) -> None:
    """Writes a line every few seconds, for ever. A gateway's machine also times round trips."""
    trips: list[Trip] = []
    for role in ("catalog", "storage") if host in layout.machines("gateway") else ():
        plain.in_background(ping, layout, role, trips)
    link = link_to(next(it for it in layout.hosts if it != host))
    with open(out, "a", buffering=1) as file:
        while True:
            time.sleep(EVERY_S - time.time() % EVERY_S)
            line = {"at": time.time(), "cores": os.cpu_count(), "link": f"{link}:", **counters()}
            line["programs"] = programs()
            line["nodes"] = {it.name: metrics(host, it.port) for it in layout.nodes_on(host)}
            line["trips"] = [trips.pop() for _ in range(len(trips))]
            print(json.dumps(line, separators=(",", ":")), file=file)
