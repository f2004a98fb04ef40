"""Copies mixed files over slow, long and lossy links, and compares each client with plain TCP.

Run it as root from the repository's root. It prints a row for each client on each link, and fails
if a copy does. docs/benchmarks/links.md has the method.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from .cell import HERE, Cell

CLIENTS = ["cp", "go", "python", "s3-near", "s3-far"]
ALONE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.links", description=__doc__)
    parser.add_argument("--mbit", type=int, nargs="+", default=[5, 50, 1000])
    parser.add_argument("--paths", nargs="+", default=["2:0", "80:0", "80:0.01"], metavar="MS:LOSS")
    parser.add_argument("--clients", nargs="+", default=CLIENTS, choices=CLIENTS)
    parser.add_argument("--congestion", default="bbr", help="the hosts' congestion control")
    parser.add_argument("--jobs", type=int, default=1, help="how many cells run side by side")
    parser.add_argument("--keelhaul", default="target/release/keelhaul")
    parser.add_argument("--python", default="target/python-release/bin/python")
    parser.add_argument("--rclone", default="target/s3-tools/bin/rclone")
    return parser.parse_args()


def run_cell(cell: Cell) -> bool:
    command = [*ALONE, sys.executable, str(HERE / "cell.py"), json.dumps(asdict(cell))]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    row = f"| {cell.mbit} | {cell.round_trip_ms} | {cell.loss:.0%} | {cell.client} |"
    if done.returncode:
        print(row, "failed | failed |", flush=True)
        print(done.stderr[-2000:], file=sys.stderr)
        return False
    figures = json.loads(done.stdout)
    for way in figures["up"], figures["down"]:
        own, plain = way["mbit"], way["plain_mbit"]
        row += f" {own / plain:.0%} ({own:.3g} of {plain:.3g}) |"
    print(row, flush=True)
    return True


def main() -> None:
    chosen = options()
    with tempfile.TemporaryDirectory(prefix="keelhaul-links-") as tools:
        Path(tools, "work").mkdir()
        subprocess.run(["cc", "-O2", "-o", f"{tools}/wire", HERE / "wire.c"], check=True)
        if "go" in chosen.clients:
            build = ["go", "build", "-o", f"{tools}/mirror", "./internal/mirror"]
            subprocess.run(build, cwd="sdk/go", check=True)
        keelhaul, python, rclone = (
            str(Path(it).absolute()) for it in (chosen.keelhaul, chosen.python, chosen.rclone)
        )
        same = chosen.congestion, keelhaul, python, rclone, tools
        cells = [
            Cell(client, mbit, int(round_trip), float(loss), *same)
            for mbit in chosen.mbit
            for round_trip, loss in (it.split(":") for it in chosen.paths)
            for client in chosen.clients
        ]
        print("| Mbit/s | ms | Loss | Client | Up | Down |\n|---|---|---|---|---|---|", flush=True)
        with ThreadPoolExecutor(chosen.jobs) as pool:
            sys.exit(0 if all(list(pool.map(run_cell, cells))) else 1)


main()
