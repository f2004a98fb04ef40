"""Bulk reads from each place that their bytes can be: a gateway's cache, the page cache, and the disk.

Each row is a short run on a new cluster. Its floor, if it has one, is measured just before it.
"""

import contextlib
import dataclasses
import os
import re
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from . import floor, usage
from .coding import COUNTERS_PERIOD_S, NO_CACHE, Bench, Figures, pick, started, total
from .processes import Failed, run
from .trial import Rig

WORKLOAD = """
name = "reads"
seed = 1
warmup = "{warmup_s}s"
duration = "3s"
clients = {clients}
connections_per_client = {connections}

[[keys]]
name = "objects"
count = {count}
prefill = true
popularity = {popularity}
size = {{ fixed = "{size}" }}

[[class]]
name = "bulk-get"
keys = "objects"
op = "get"
streams = {streams}
"""

# Far shorter than a pass over the objects.
EVICTION_PERIOD_S = 0.05

COPY_BYTES = 512 << 20


@dataclasses.dataclass(frozen=True)
class Load:
    """`streams` are those of each connection."""

    count: int = 400
    size: str = "4MiB"
    popularity: str = '"sequential"'
    clients: int = 1
    connections: int = 4
    streams: int = 8
    warmup_s: int = 2


# 12 GiB, which is twelve times what the eight caches hold together.
FLEET = Load(3072, popularity="{ zipf = 1.0 }", connections=16, streams=4, warmup_s=4)


def gets(bench: Bench, load: Load) -> Figures:
    """`hits` and `from_disk` are in percent of the bytes that were downloaded."""
    file = bench.folder / "reads.toml"
    file.write_text(WORKLOAD.format(**dataclasses.asdict(load)))
    gateways, counters = bench.of_role("gateway"), defaultdict[str, usage.Series](usage.Series)

    def read_counters() -> None:
        for name in ("downloaded", "cache_hit", "cache_shared"):
            counters[name].add(time.time(), total(gateways, f"{name}_bytes_total"))
        counters["disk"].add(time.time(), sum(map(read_bytes, bench.cluster.servers["storage"])))

    with usage.repeated(read_counters, COUNTERS_PERIOD_S):
        figures = bench.measure(file)
    report = bench.report()
    start = report["start_unix_s"]
    rise = {name: it.rise(start, start + report["duration_s"]) for name, it in counters.items()}
    return pick(figures, "mb_s", "cpu_s_gb") | {
        "hits": 100 * (rise["cache_hit"] + rise["cache_shared"]) / rise["downloaded"],
        "from_disk": 100 * rise["disk"] / rise["downloaded"],
    }


def read_bytes(pid: int) -> int:
    return int(re.findall(r"read_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text())[0])


def from_memory(rig: Rig, load: Load, *settings: str, gateways: int = 1) -> Figures:
    with started(rig, *settings, gateways=gateways) as bench:
        return gets(bench, load)


def from_disk(rig: Rig, load: Load, relay_work: str) -> Figures:
    """As on a full disk, each chunk is read once, and not even its record is in the page cache."""

    def evict() -> None:
        for node in bench.of_role("storage"):
            for path in Path(node["data_dir"]).iterdir():
                with contextlib.suppress(OSError), open(path, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    relay = floor.relay(rig, relay_work)
    with started(rig, NO_CACHE) as bench, usage.repeated(evict, EVICTION_PERIOD_S):
        figures = gets(bench, dataclasses.replace(load, warmup_s=0))
    return figures | {f"relay_{key}": value for key, value in relay.items()}


def copy(rig: Rig) -> Figures:
    """A new object, copied within the cluster by `keelhaul cp`. The command's own start counts."""
    with started(rig, NO_CACHE) as bench:
        keelhaul, file = [rig.keelhaul, *bench.cluster.flags], bench.folder / "file"
        file.write_bytes(content := os.urandom(COPY_BYTES))
        run(*keelhaul, "mb", "kh://copies")
        run(*keelhaul, "cp", file, "kh://copies/source")
        start = time.monotonic()
        run(*keelhaul, "cp", "kh://copies/source", "kh://copies/copy")
        seconds = time.monotonic() - start
        run(*keelhaul, "cp", "kh://copies/copy", file)
        if file.read_bytes() != content:
            raise Failed("the copy has other bytes")
    return {"mb_s": COPY_BYTES / seconds / 1e6}


ONE_SHORT = Load(200, connections=1, streams=1)
ONE_LONG = Load(6, "256MiB", connections=1, streams=1)

ROWS: dict[str, Callable[[Rig], Figures]] = {
    "popular": lambda rig: from_memory(rig, Load(100, popularity='"uniform"')),
    "uncached": lambda rig: from_memory(rig, Load(), NO_CACHE),
    "scan": lambda rig: from_memory(rig, Load(), "gateway.cache=16MiB"),
    "fleet": lambda rig: from_memory(rig, FLEET, "gateway.cache=128MiB", gateways=8),
    "fleet_uncached": lambda rig: from_memory(rig, FLEET, NO_CACHE, gateways=8),
    "one_short": lambda rig: from_memory(rig, ONE_SHORT, NO_CACHE),
    "one_long": lambda rig: from_memory(rig, ONE_LONG, NO_CACHE),
    "disk": lambda rig: from_disk(rig, Load(2048), "get_from_disk"),
    "disk_one_short": lambda rig: from_disk(
        rig, dataclasses.replace(ONE_SHORT, count=1024), "one_lane_from_disk"
    ),
    "disk_one_long": lambda rig: from_disk(
        rig, dataclasses.replace(ONE_LONG, count=20), "one_lane_from_disk"
    ),
    "copy": copy,
}
