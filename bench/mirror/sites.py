"""One run: two clusters, the link, and a mirror at one end. It needs namespaces of its own."""

import json
import os
import resource
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from threading import Thread
from typing import Any

from bench.links.cell import NEAR, Cell, Words, lay_link, make_files, run

BUCKET = "kh://media"
THUMBNAILS = """
name = "thumbnails"
seed = 1
warmup = "0s"
duration = "1s"
clients = 2
connections_per_client = 4
class = [{ name = "get", keys = "thumbs", op = "get", streams = 1 }]

[[keys]]
name = "thumbs"
count = 80000
prefill = true
popularity = "uniform"
size = { lognormal = { median = "10KiB", sigma = 0.9, min = "2KiB", max = "256KiB" } }
"""
BULK_BYTES = 2_000_000_000
SCENES = ("lag", "mixed", "masters", "thumbnails")

Figures = dict[str, float]
Version = tuple[str, int]


@dataclass
class Site:
    keelhaul: Words
    folder: Path
    host: str

    def start(self) -> None:
        roles = ["gateway", "keeper", *["storage"] * 3, *["catalog"] * 3]
        text = f'machines.only = {{ host = "{self.host}", cores = 2, memory = "8GiB" }}\n'
        for n, role in enumerate(roles):
            text += f'[[nodes]]\nname = "{role}-{n}"\nrole = "{role}"\nmachine = "only"\n'
            text += f'port = {7400 + 2 * n}\ndomain = "rack-{n % 3}"\n'
        self.folder.mkdir()
        (self.folder / "topology.toml").write_text(text)
        # With this, `cluster up` formats the nodes' folders.
        (self.folder / "creating").touch()
        run([*self.keelhaul, "cluster", "up", self.folder, "--detach"])
        run(self.command("mb", BUCKET, "--feed"))
        run(self.command("bucket", "set", BUCKET, "--keep-old", "1d"))

    def command(self, *words: str | Path) -> Words:
        return [*self.keelhaul, *words, "--config", self.folder / "client.toml"]

    def entries(self, *options: str) -> list[dict[str, Any]]:
        lines = subprocess.check_output(self.command("ls", "-r", "--json", BUCKET, *options))
        return [json.loads(line) for line in lines.splitlines()]

    def contents(self) -> dict[str, tuple[int, str]]:
        return {it["name"]: (it["size"], it["checksum"]) for it in self.entries()}

    def received_bytes(self) -> float:
        gateway = HTTPConnection(self.host, 7401)
        gateway.request("GET", "/metrics")
        rest = gateway.getresponse().read().split(b"\nkeelhaul_uploaded_bytes_total ")[1]
        return float(rest.split()[0])

    def arrivals(self) -> dict[Version, float]:
        """Fills itself with the time at which a reader at this site hears of each version.

        A delete is under the negative of the version that it removed.
        """
        times: dict[Version, float] = {}
        watch = subprocess.Popen(self.command("watch", BUCKET, "--json"), stdout=subprocess.PIPE)

        def follow() -> None:
            for change in map(json.loads, watch.stdout or []):
                version = change["version"] if change["kind"] == "put" else -change["version"]
                times[change["name"], version] = time.monotonic()

        Thread(target=follow, daemon=True).start()
        return times


def idle_seconds() -> float:
    """For how long the average one of this run's cores has had nothing to do."""
    own = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(it[4]) for it in rows if it[0] in own) / os.sysconf("SC_CLK_TCK") / len(own)


def lag(source: Site, dest: Site, mirror: Words) -> Figures:
    running = subprocess.Popen(mirror)
    written, copied = source.arrivals(), dest.arrivals()
    time.sleep(3)
    load = "--only=small-put,slow-put,delete --no-prefill --bucket=media --duration=32s"
    run(source.command("bench", "bench/workloads/farm-mix.toml", *load.split()))
    time.sleep(5)
    running.terminate()
    running.wait()
    shown = {
        (it["name"], it.get("checksum")): copied.get((it["name"], it["version"]), float("inf"))
        for it in dest.entries("--versions")
    }
    # A write has arrived once it or a later version has. Each name's newest comes first.
    arrived: dict[str, float] = defaultdict(lambda: float("inf"))
    lags, size = [], 0
    for it in source.entries("--versions"):
        if began := written.get((name := it["name"], it["version"])):
            arrived[name] = min(arrived[name], shown.get((name, it["checksum"]), float("inf")))
            # One that was deleted before it could be copied was missing until then.
            deleted = written.get((name, -it["version"]), float("inf"))
            lags.append((arrived[name] if arrived[name] < float("inf") else deleted) - began)
            size += it["size"]
    lags.sort()
    middle, tail = lags[len(lags) // 2], lags[len(lags) * 99 // 100]
    return {"puts": len(lags), "mb": size / 1e6, "p50_s": middle, "p99_s": tail, "max_s": lags[-1]}


def first_copy(scene: str, source: Site, dest: Site, mirror: Words) -> Figures:
    files = source.folder / "files"
    if scene == "thumbnails":
        files.write_text(THUMBNAILS)
        run(source.command("bench", files, "--bucket=media"))
    else:
        if scene == "mixed":
            make_files(files, BULK_BYTES)
        else:
            files.mkdir()
            run(["truncate", f"--size={BULK_BYTES // 2}", files / "a", files / "b"])
        run(source.command("mv", "-r", files, BUCKET))
    sizes = [size for size, _ in source.contents().values()]
    began, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    idle = idle_seconds()
    running, samples = subprocess.Popen([*mirror, "--once"]), []
    while running.poll() is None:
        samples.append((dest.received_bytes(), time.monotonic()))
        time.sleep(0.05)
    took = time.monotonic() - began
    first, *_, last = (it for it in samples if 0.1 < it[0] / sum(sizes) < 0.9)
    return {
        "steady_mbit": (last[0] - first[0]) * 8e-6 / (last[1] - first[1]),
        "sent_over_size": dest.received_bytes() / sum(sizes),
        "cores_busy": 1 - (idle_seconds() - idle) / took,
        "seconds": took,
        "mbit": sum(sizes) * 8e-6 / took,
        "objects_per_s": len(sizes) / took,
        "cpu_s": sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used,
    }


def main(scene: str, at: str, keelhaul: str, tools: str, *options: str) -> None:
    link = Cell("mirror", 1000, 80, 0, "bbr", keelhaul, "", "", tools)
    run(["mount", "-t", "tmpfs", "tmpfs", link.work])
    lay_link(link)
    here = Site([keelhaul], link.work / "here", "127.0.0.1")
    there = Site([*link.near, keelhaul], link.work / "there", NEAR)
    here.start()
    there.start()
    # This end has no other address.
    run(["ip", "route", "change", NEAR, "dev", "far", "src", "127.0.0.1"])
    source, dest = (there, here) if at == "dest" else (here, there)
    mirror: Words = [keelhaul, "mirror", BUCKET, BUCKET, "--delete", *options]
    mirror += [f"--config={source.folder}/client.toml", f"--dest-config={dest.folder}/client.toml"]
    figures = (
        lag(source, dest, mirror) if scene == "lag" else first_copy(scene, source, dest, mirror)
    )
    print(json.dumps({"scene": scene, "at": at, **{k: round(v, 2) for k, v in figures.items()}}))
    if source.contents() != dest.contents():
        sys.exit("the buckets differ")


if __name__ == "__main__":
    main(*sys.argv[1:])
