"""Checks that are too large or too timed for `make test`."""

import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from . import sizes, usage
from .failover import resume
from .feeds import feed, waiting
from .figures import MIB
from .health import lost_machine, noisy, slow_link
from .overload import greedy, overload
from .plans import PLANS
from .processes import Failed, pinned, run
from .relay import relay
from .systems import keelhaul
from .systems.common import Cluster, Setup
from .trial import Rig, wait_for

MASTER_BYTES = 8_000_000_000
PIECE_BYTES = 4_000_000
NOISE = random.Random(1).randbytes(2 * PIECE_BYTES)


@contextlib.contextmanager
def two_gateways(rig: Rig) -> Iterator[tuple[Cluster, Path]]:
    with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
        folder = Path(name)
        setup = Setup(rig.keelhaul, folder, rig.server_cores, 2, rig.gateway_memory, rig.settings)
        with keelhaul.start(setup) as cluster:
            yield cluster, folder


def piece(number: int) -> bytes:
    """Incompressible, and unlike every other piece."""
    return NOISE[number * 1999 :][:PIECE_BYTES]


def master(rig: Rig) -> dict[str, float]:
    """8 GB up from a pipe and down to one, with ranges past 4 GiB. Needs 25 GB of disk."""
    pieces, url = range(MASTER_BYTES // PIECE_BYTES), "kh://masters/film"
    with two_gateways(rig) as (cluster, _):
        run(rig.keelhaul, "mb", "kh://masters", *cluster.flags)
        started = time.monotonic()
        upload = [rig.keelhaul, "cp", "-", url, *cluster.flags]
        with subprocess.Popen(upload, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as up:
            up.stdin.writelines(map(piece, pieces))
            client_peak = usage.status_bytes(up.pid, "VmHWM")
        uploaded = time.monotonic()

        download = [rig.keelhaul, "cat", url, *cluster.flags]
        with subprocess.Popen(download, stdout=subprocess.PIPE) as down:
            wrong = sum(down.stdout.read(PIECE_BYTES) != piece(number) for number in pieces)
            wrong += len(down.stdout.read())
        downloaded = time.monotonic()
        if up.returncode or down.returncode:
            raise Failed("a transfer failed")

        for start in (2**32 - 5, 2**32 + 1, 7_000_000_123, MASTER_BYTES - 1000):
            number, within = divmod(start, PIECE_BYTES)
            got = subprocess.check_output([*download, f"--range={start}-{start + 999}"])
            wrong += got != piece(number)[within : within + 1000]
        peaks = {
            f"{role}_mib": max(usage.status_bytes(pid, "VmHWM") for pid in pids) / MIB
            for role, pids in cluster.servers.items()
        }
    return peaks | {
        "client_mib": client_peak / MIB,
        "up_mb_s": MASTER_BYTES / 1e6 / (uploaded - started),
        "down_mb_s": MASTER_BYTES / 1e6 / (downloaded - uploaded),
        "wrong": wrong,
    }


def stampede(rig: Rig) -> dict[str, float]:
    """`storm`, with one of its two gateways killed just before, so that all land on the other."""
    with two_gateways(rig) as (cluster, folder):
        victim, survivor = cluster.servers["gateway"]
        bench = [rig.keelhaul, "bench", PLANS["storm"].file, *cluster.flags, *rig.flags]
        bench = pinned(bench, rig.client_cores)
        # Filled apart, so that it is known when the load starts.
        run(*bench, "--warmup=0s", "--duration=1s", "--no-events", "--clients=8")
        report_file = folder / "report.json"
        watch = usage.Watch({"gateway": [survivor]})
        command = [*bench, "--no-prefill", "--json", report_file]
        with watch.running(), subprocess.Popen(command, stdout=subprocess.DEVNULL) as client:
            try:
                time.sleep(16)  # Dialling takes a moment; then come the warm-up and 8 s more.
                os.kill(victim, signal.SIGKILL)
                wait_for(client, folder)
            finally:
                client.kill()
        if not report_file.exists():
            raise Failed("the load generator wrote no report")
        report = json.loads(report_file.read_text())
    classes, [storm] = report["classes"], report["reconnects"]
    return {
        "connections": storm["connections"],
        "reconnect_p99_s": storm["p99_s"],
        "reconnect_max_s": storm["max_s"],
        "get_p99_ms": classes["small-get"]["p99_ms"],
        "put_p99_ms": classes["small-put"]["p99_ms"],
        "peak_mib": watch.peak_memory[survivor] / MIB,
        "errors": sum(row["errors"] + row["unfinished"] for row in classes.values()),
        "wrong": sum(row["wrong"] for row in classes.values()),
    }


def far(rig: Rig) -> dict[str, float]:
    """How much of a 20 ms, 1 Gbit/s link one stream fills, each way."""
    link_bytes_s, figures = 125e6, {"wrong": 0.0}
    with two_gateways(rig) as (cluster, folder):
        near = Path(cluster.flags[1])
        config = tomllib.loads(near.read_text())
        host, port = config["gateways"][0].split(":")
        with relay((host, int(port)), 0.02, link_bytes_s) as port:
            config |= {"gateways": [f"127.0.0.1:{port}"], "discover": False}
            distant = near.with_name("far.toml")
            distant.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in config.items()))
            for op, count, prefill in (("put", 0, "false"), ("get", 1, "true")):
                file, out = folder / "far.toml", folder / "report.json"
                fields = {"op": op, "count": count, "prefill": prefill}
                file.write_text(sizes.WORKLOAD.format(size=10**9, seconds=5, **fields))
                run(rig.keelhaul, "bench", file, "--config", distant, "--warmup=1s", "--json", out)
                row = json.loads(out.read_text())["classes"]["alone"]
                figures[f"{op}_percent"] = 100 * row["bytes"] / 5 / link_bytes_s
                figures["wrong"] += row["wrong"]
    return figures


DRILLS = {
    "master": master,
    "stampede": stampede,
    "resume": resume,
    "far": far,
    "overload": overload,
    "greedy": greedy,
    "slow-link": slow_link,
    "lost-machine": lost_machine,
    "noisy": noisy,
    "waiting": waiting,
    "feed": feed,
}
