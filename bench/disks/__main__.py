"""Measures placement and repair on many small disks. Set TMPDIR to a folder in memory.

fill     sixty disks of sizes 1:2:3 are filled, lose a machine, and get four more
absence  a machine is down for twice `dead_after`, and returns
rebuild  throttled disks die or are emptied, beside small operations and uploads
zone     three zones under the farm's load lose one, and then a disk, and get them back
decode   segments are read with all three zones, and without one
"""

import argparse
import shutil
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

from .site import Json, is_whole, metric, start
from .zones import decode, zone

MIXED = [1, 1, 2, 3, 3]

UPLOADS = """
name = "disks"
seed = 1
warmup = "0s"
duration = "1s"
clients = 1
connections_per_client = 4

[[keys]]
name = "output"
count = 0
prefill = false
popularity = {{ recent = 5000 }}
size = {{ lognormal = {{ median = "900KB", sigma = 0.8, min = "100KB", max = "6MB" }} }}

[[class]]
name = "put"
keys = "output"
op = "put"
streams = 8
rate = {rate:.3f}
"""
MEAN_UPLOAD_BYTES = 1.24e6
# A piece has 13 blocks, of which the last is half empty.
MEAN_BLOCK_BYTES = 16384 * 12.5 / 13

SMALL = """
[[keys]]
name = "thumbs"
count = 10000
prefill = true
popularity = "uniform"
size = {{ fixed = "10KiB" }}

[[class]]
name = "small-get"
keys = "thumbs"
op = "get"
streams = 16
rate = {gets:.2f}

[[class]]
name = "small-put"
keys = "thumbs"
op = "put"
streams = 16
rate = {puts:.2f}
"""


SEGMENTS = """
[[keys]]
name = "segments"
count = {count}
prefill = true
popularity = "uniform"
size = {{ lognormal = {{ median = "900KB", sigma = 0.8, min = "100KB", max = "6MB" }} }}

[[class]]
name = "get"
keys = "segments"
op = "get"
streams = 8
rate = {rate:.3f}
"""


def downloads(keys: int, bytes_a_second: float) -> str:
    return SEGMENTS.format(count=keys, rate=bytes_a_second / MEAN_UPLOAD_BYTES / 8)


def uploads(bytes_a_second: float) -> str:
    return UPLOADS.format(rate=bytes_a_second / MEAN_UPLOAD_BYTES / 8)


def disks(status: Json) -> list[Json]:
    return [node for node in status["nodes"] if "capacity_bytes" in node]


def total(status: Json, field: str, names: list[str] | None = None) -> int:
    return sum(it[field] for it in disks(status) if names is None or it["name"] in names)


def fullness(status: Json) -> float:
    return total(status, "used_bytes") / total(status, "capacity_bytes")


def mixed_machine(unit_mib: int) -> list[str]:
    return [f'settings = {{ capacity = "{size * unit_mib}MiB" }}' for size in MIXED]


def fill(options: argparse.Namespace) -> None:
    machine = mixed_machine(options.unit_mib)
    with start(options.keelhaul, [machine] * 12, ["keeper.dead_after=3s", *options.set]) as site:
        percent = total(site.status(), "capacity_bytes") / 100 / 1.5
        seen: Counter[str] = Counter()

        def write(percent_a_second: float) -> Json:
            put = site.bench(uploads(percent * percent_a_second), 2, f"--seed={time.time_ns()}")[
                "put"
            ]
            status = site.status()
            seen.update(puts=put["ops"], failed=put["errors"] + put["wrong"])
            seen.update(reports=1, unhealthy=not status["healthy"])
            return status

        def show(stage: str, status: Json) -> None:
            shares = [it["used_bytes"] / it["capacity_bytes"] for it in disks(status)]
            live = total(status, "live_bytes") / total(status, "capacity_bytes")
            print(
                f"{stage}: {fullness(status):.1%} full ({live:.1%} live), disks {min(shares):.1%} "
                f"to {max(shares):.1%}, {status['coded_bytes'] / status['bytes']:.1%} coded, "
                f"{metric(site.processes()['keeper-0'], 'keeper_repaired_bytes') / 1e6:.0f} MB "
                f"copied so far, healthy: {status['healthy']}, {dict(seen)}",
                flush=True,
            )
            seen.clear()

        def fill_to(share: float) -> None:
            status = site.status()
            while (gap := share - fullness(status)) > 0 and not seen["failed"]:
                status = write(min(max(gap * 40, 0.2), 1.5))
            show(f"filled to {share:.0%}", status)

        fill_to(0.85)
        if "lose" in options.then:
            site.kill(site.machines["m5"])
            while not is_whole(status := write(0.2)) and not seen["failed"]:
                pass
            show("a machine lost", status)
        if "add" in options.then:
            for _ in range(4):
                site.list_machine(machine)
            with ThreadPoolExecutor() as pool:
                applying = pool.submit(site.control, "apply")
                while not applying.done():
                    write(0.5)
                applying.result()
            show("four machines added", site.status())
        fill_to(0.90)
        fill_to(0.95)


def absence(options: argparse.Namespace) -> None:
    dead_after_s, machine = 10, mixed_machine(options.unit_mib)
    settings = [f"keeper.dead_after={dead_after_s}s", *options.set]
    with start(options.keelhaul, [machine] * 12, settings) as site:
        names, keeper = site.machines["m5"], site.processes()["keeper-0"]
        site.bench(uploads(150e6), 20)
        held = total(site.await_settled(), "live_bytes", names)
        before = metric(keeper, "keeper_repaired_bytes")
        site.kill(names)
        failed = site.bench(uploads(1e6), 2 * dead_after_s, "--seed=2")["put"]["errors"]
        at_return = metric(keeper, "keeper_repaired_bytes")
        site.control("up", "--detach")
        site.await_settled()
        time.sleep(5)
        site.await_settled()
        after = metric(keeper, "keeper_repaired_bytes")
        print(
            f"of the machine's {held / 1e6:.0f} MB, {(at_return - before) / held:.1%} were copied "
            f"while it was away and {(after - at_return) / held:.1%} once it was back; "
            f"{failed} puts failed"
        )


def rebuild(options: argparse.Namespace) -> None:
    """A large cluster's rebuild is bound by the pace of one column that has its disks to itself, or by
    what each disk can do when all take part. A disk with one coded group shows the first."""
    disk = 'class = "hdd", settings = {{ capacity = "{}MiB" }}'
    machines = [[disk.format(5200)] for _ in range(12)]
    machines[0].append(disk.format(220))
    for machine in machines[: 4 * options.ssd]:
        machine.append('settings = { throttle = { operations = 1000000, rate = "0B/s" } }')
    # Solid-state disks can take enough of them for a p99 that is not just the slowest.
    small = SMALL.format(gets=100, puts=50) if options.ssd else SMALL.format(gets=5, puts=1.25)
    with start(options.keelhaul, machines, ["keeper.dead_after=5s", *options.set]) as site:
        site.bench(uploads(1e6) + downloads(10_000, 1e6) + small, 1)
        site.control("down")
        throttle = ["--set=storage.throttle.operations=120", "--set=storage.throttle.cache=64MiB"]
        site.control("up", "--detach", *throttle)
        site.await_settled()

        # Each stage draws from another number of keys, or it would find the last one's in the caches.
        counts = iter(range(9000, 0, -700))

        def large_disks() -> list[Json]:
            nodes = site.processes().items()
            return [it for name, it in nodes if it["pid"] and name.endswith("disk-0")]

        def observe(stage: str) -> None:
            # The farm reads 11 bytes of a disk for each 8 that it writes.
            written = options.written_mb * 1e6 * 12
            workload = uploads(written / 1.5) + downloads(next(counts), written * 11 / 8) + small
            large, times, busy, rebuilt = large_disks(), [], [], []
            with ThreadPoolExecutor() as pool:
                running = pool.submit(site.bench, workload, 20, "--no-prefill")
                while not running.done():
                    times.append(time.monotonic())
                    busy.append(mean(metric(it, "storage_disk_busy_seconds") for it in large))
                    rebuilt.append([metric(it, "storage_rebuilt_blocks") for it in large])
                    time.sleep(0.25)
            blocks = [sum(it) for it in rebuilt]
            if stage == "one column":
                blocks = list(max(zip(*rebuilt, strict=True), key=lambda it: it[-1] - it[0]))
            rising = [n for n in range(1, len(blocks)) if blocks[n] - blocks[n - 1] > 64]
            first, last = (rising[0] - 1, rising[-1]) if rising else (0, -1)
            seconds = times[last] - times[first]
            speed = (blocks[last] - blocks[first]) * MEAN_BLOCK_BYTES / seconds / 1e6
            waits = {name: (it["p99_ms"], it["errors"]) for name, it in running.result().items()}
            print(
                f"{stage}: {speed:.1f} MB/s rebuilt for {seconds:.1f} s, {len(large)} disks "
                f"{(busy[last] - busy[first]) / seconds:.0%} busy, p99 in ms and errors {waits}",
                flush=True,
            )

        observe("no fault")
        for stage, name in (
            ("one column", "m0-disk-1"),
            ("dead", "m5-disk-0"),
            ("emptied", "m6-disk-0"),
        )[: options.stages]:
            site.kill([name])
            if stage == "emptied":
                shutil.rmtree(site.processes()[name]["data_dir"])
                site.control("start", name)
            else:
                time.sleep(4)
            observe(stage)
            if stage != "emptied":
                site.control("start", name)
                site.await_settled()


def main() -> None:
    scenes = {scene.__name__: scene for scene in (fill, absence, rebuild, zone, decode)}
    parser = argparse.ArgumentParser(
        "python3 -m bench.disks",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scene", choices=scenes)
    parser.add_argument("--keelhaul", type=Path, default="target/release/keelhaul")
    parser.add_argument("--unit-mib", type=int, default=128, help="the smallest disk")
    parser.add_argument("--then", nargs="*", default=[], choices=["lose", "add"], help="at 85%%")
    parser.add_argument("--ssd", action="store_true", help="rebuild: add four solid-state disks")
    parser.add_argument("--written-mb", type=float, default=1, help="rebuild: to a disk, a second")
    parser.add_argument("--stages", type=int, default=3, help="rebuild: only the first so many")
    parser.add_argument("--clients", type=int, default=15, help="zone: of farm-mix")
    parser.add_argument("--scale", type=float, default=0.1, help="zone: of its bulk")
    parser.add_argument("--stage-s", type=int, default=30, help="zone: how long a stage is timed")
    parser.add_argument("--down-s", type=int, default=600, help="zone: before the disk is lost")
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.FIELD=VALUE")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    scenes[options.scene](options)


main()
